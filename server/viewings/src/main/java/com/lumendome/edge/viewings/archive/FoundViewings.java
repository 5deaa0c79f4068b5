package com.lumendome.edge.viewings.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.Member;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.transport.client.NodePoll;
import com.lumendome.transport.client.OperatorClient;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the sites have answered to a query.
 *
 * @param records one for each viewing, in the order of their starts
 * @param failures why each site whose records are missing did not answer
 */
public record FoundViewings(List<ViewingRecord> records, List<String> failures) {
  /** Each site that a viewing has been at has a line, and the last report holds all of it. */
  private static final BinaryOperator<ViewingRecord> LATER =
      BinaryOperator.maxBy(
          Comparator.comparingInt(ViewingRecord::sn)
              .thenComparingLong(ViewingRecord::ts)
              .thenComparing(it -> !it.end().equals(Ending.WATCHING.word())));

  /** How much of the sites' lines an answer may be made from. */
  public record Most(int lines, long bytes) {}

  private record Identity(String viewer, String show, String sitting) {
    static Identity of(ViewingRecord line) {
      String sitting = line.sid() == null ? line.site() + " " + line.started() : line.sid();
      return new Identity(line.viewer(), line.cid(), sitting);
    }
  }

  /** A site may answer with one line twice, as it was saved and as it stands. */
  private record Line(Identity viewing, String site, @Nullable Long came) {}

  /**
   * Asks all the sites at once. A viewing that reaches out of the span may have lines at other
   * sites that lie wholly outside it, so it then asks for those too.
   */
  public static FoundViewings ask(OperatorClient client, List<Member> sites, ViewingQuery query) {
    return ask(client, sites, query, new Most(Integer.MAX_VALUE, Long.MAX_VALUE)).orElseThrow();
  }

  /** The same, or empty if the sites have more than this, which it then does not read. */
  public static Optional<FoundViewings> ask(
      OperatorClient client, List<Member> sites, ViewingQuery query, Most most) {
    Gathered found = new Gathered(client, most);
    Set<String> answered = ConcurrentHashMap.newKeySet();
    List<String> failures =
        new ArrayList<>(failures(sites, site -> answered.add(found.add(site, query, _ -> true))));
    List<Member> left = sites.stream().filter(site -> answered.contains(site.id())).toList();
    Collection<ViewingRecord> lines = found.lines.values();
    Set<String> viewers = lines.stream().map(ViewingRecord::viewer).collect(Collectors.toSet());
    for (ViewingQuery margin : query.marginsFor(lines)) {
      failures.addAll(failures(left, site -> found.add(site, margin, viewers::contains)));
    }
    return found.isTooMuch()
        ? Optional.empty()
        : Optional.of(
            new FoundViewings(join(lines).stream().filter(query::spans).toList(), failures));
  }

  /** With the answer for another show. */
  public FoundViewings and(FoundViewings other) {
    return new FoundViewings(
        Stream.concat(records.stream(), other.records.stream())
            .distinct()
            .sorted(Comparator.comparingLong(ViewingRecord::started))
            .toList(),
        Stream.concat(failures.stream(), other.failures.stream()).distinct().toList());
  }

  /** Those whose tickets were for this very show, and did not only name it as a twin. */
  public FoundViewings soldAs(String id) {
    return new FoundViewings(
        records.stream()
            .filter(it -> id.equals(Objects.requireNonNullElse(it.sold(), it.cid())))
            .toList(),
        failures);
  }

  private static <T> List<String> failures(List<Member> sites, NodePoll.Question<T> question) {
    return NodePoll.ask(sites, question).stream()
        .map(NodePoll.Answer::failure)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Makes one record of each viewing's lines. */
  public static List<ViewingRecord> join(Collection<ViewingRecord> lines) {
    // By viewer, since a connection may end before a report has named its viewing.
    Map<String, List<ViewingRecord.Trouble>> troubles =
        lines.stream()
            .collect(
                Collectors.groupingBy(
                    ViewingRecord::viewer,
                    Collectors.flatMapping(
                        it -> Stream.ofNullable(it.trouble()), Collectors.toList())));
    List<ViewingRecord> viewings = new ArrayList<>();
    for (List<ViewingRecord> own :
        lines.stream().collect(Collectors.groupingBy(Identity::of)).values()) {
      ViewingRecord last = own.stream().reduce(LATER).orElseThrow();
      viewings.add(last.over(own, troubles.getOrDefault(last.viewer(), List.of())));
    }
    return ViewingPieces.join(viewings).stream().map(ViewingRecord::withoutUnseenGaps).toList();
  }

  public Stream<String> jsonLines() {
    return records.stream().map(record -> new String(Json.write(record), UTF_8));
  }

  /** The lines that the sites have sent so far. Each site has a thread. */
  private static final class Gathered {
    final Map<Line, ViewingRecord> lines = new ConcurrentHashMap<>();

    private final AtomicLong bytes = new AtomicLong();
    private final OperatorClient client;
    private final Most most;

    Gathered(OperatorClient client, Most most) {
      this.client = client;
      this.most = most;
    }

    boolean isTooMuch() {
      return lines.size() > most.lines || bytes.get() > most.bytes;
    }

    /** Returns the site. */
    String add(String site, ViewingQuery query, Predicate<String> viewers) throws IOException {
      if (isTooMuch()) {
        return site;
      }
      InputStream answer = client.open(site, "GET", query.target(), new byte[0]);
      try (BufferedReader text = new BufferedReader(new InputStreamReader(answer, UTF_8))) {
        for (String line; !isTooMuch() && (line = text.readLine()) != null; ) {
          byte[] json = line.getBytes(UTF_8);
          ViewingRecord record = Json.read(json, ViewingRecord.class);
          if (viewers.test(record.viewer())) {
            Line name = new Line(Identity.of(record), site, record.came());
            bytes.addAndGet(lines.containsKey(name) ? 0 : json.length);
            lines.merge(name, record, LATER);
          }
        }
      } catch (IOException | BadInputException e) {
        throw new IOException(site + " broke off its answer: " + e.getMessage(), e);
      }
      return site;
    }
  }
}
