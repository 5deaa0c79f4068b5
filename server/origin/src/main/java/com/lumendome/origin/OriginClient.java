package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.ops.NodePoll;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's view of all origins at once. Any one that is up will do. */
public record OriginClient(ClusterFile cluster, OperatorClient client) {
  /** An order of so many fits in a request, with the longest names. */
  private static final int BATCH = 1_000;

  /** A show, and the origins that hold it. */
  public record Holding(FolderStorage.Show show, List<String> origins) {}

  /**
   * What the origins that answer hold, the newest first.
   *
   * @param silent why each of the others gave no list, by its id
   * @param current false if no origin reaches the control log, and this is what they last knew
   */
  public record Holdings(List<Holding> shows, Map<String, String> silent, boolean current) {
    public List<FolderStorage.Show> versions() {
      return shows.stream().map(Holding::show).toList();
    }
  }

  /**
   * What the origins saw when they were asked to {@link #look}.
   *
   * @param silent why each of the others did not say, by its id
   */
  public record Sightings(List<OriginServer.Sighting> seen, Map<String, String> silent) {
    public List<UnfinishedShow> unfinished() {
      return seen.stream().flatMap(each -> each.unfinished().stream()).distinct().toList();
    }
  }

  public List<Holding> shows() throws IOException {
    return holdings().shows();
  }

  /** Has each origin list its storage, read this show again, and publish what is new. */
  public Sightings look(String idOrTitle) {
    OriginServer.Named show = new OriginServer.Named(idOrTitle);
    return sightings(
        id -> client.post(id, OriginServer.LOOK_PATH, show, OriginServer.Sighting.class));
  }

  /** The stored copies that are not on sale. */
  public Sightings unfinished() {
    return sightings(
        id ->
            new OriginServer.Sighting(
                false,
                List.of(client.get(id, OriginServer.UNFINISHED_PATH, UnfinishedShow[].class))));
  }

  private Sightings sightings(NodePoll.Question<OriginServer.Sighting> question) {
    List<NodePoll.Answer<OriginServer.Sighting>> answers =
        NodePoll.ask(cluster.origins(), question);
    return new Sightings(
        answers.stream().flatMap(answer -> Stream.ofNullable(answer.value())).toList(),
        silent(answers));
  }

  /** Throws if no origin answers. */
  public Holdings holdings() throws IOException {
    Holdings holdings = holdings(true);
    if (holdings.silent().size() == cluster.origins().size()) {
      holdings = holdings(false);
    }
    if (holdings.silent().size() == cluster.origins().size()) {
      throw new IOException("no origin answers: " + String.join("; ", holdings.silent().values()));
    }
    return holdings;
  }

  private Holdings holdings(boolean current) {
    String path = OriginServer.SHOWS_PATH + (current ? "" : "?" + OriginServer.LAST_KNOWN + "=1");
    List<NodePoll.Answer<FolderStorage.Show[]>> answers =
        NodePoll.ask(cluster.origins(), id -> client.get(id, path, FolderStorage.Show[].class));
    Map<String, Holding> byId = new LinkedHashMap<>();
    for (NodePoll.Answer<FolderStorage.Show[]> answer : answers) {
      for (FolderStorage.Show show :
          Objects.requireNonNullElse(answer.value(), new FolderStorage.Show[0])) {
        byId.computeIfAbsent(show.id(), _ -> new Holding(show, new ArrayList<>()))
            .origins()
            .add(answer.node().id());
      }
    }
    return new Holdings(
        byId.values().stream()
            .sorted(
                Comparator.comparing((Holding holding) -> holding.show().published()).reversed())
            .toList(),
        silent(answers),
        current);
  }

  private static <T> Map<String, String> silent(List<NodePoll.Answer<T>> answers) {
    Map<String, String> silent = new LinkedHashMap<>();
    answers.stream()
        .filter(answer -> answer.value() == null)
        .forEach(answer -> silent.put(answer.node().id(), String.valueOf(answer.failure())));
    return silent;
  }

  /** A ticket for each viewer, all for one version of the show. */
  public List<String> tickets(String idOrTitle, List<String> viewers, @Nullable Integer lifeS)
      throws IOException {
    return tickets(idOrTitle, viewers, lifeS, null);
  }

  public List<String> tickets(
      String idOrTitle, List<String> viewers, @Nullable Integer lifeS, @Nullable Instant opens)
      throws IOException {
    viewers.forEach(Ticket::checkViewer);
    if (lifeS != null) {
      TicketOffice.checkLife(lifeS);
    }
    String show = idOrTitle;
    List<String> tickets = new ArrayList<>();
    while (tickets.size() < viewers.size()) {
      int end = Math.min(viewers.size(), tickets.size() + BATCH);
      List<@Nullable String> batch = new ArrayList<>(viewers.subList(tickets.size(), end));
      TicketOffice.Issued issued = buy(new TicketOffice.Order(show, batch, lifeS, opens, null));
      show = issued.show();
      tickets.addAll(issued.tickets());
    }
    return tickets;
  }

  /** From the first that sells it. */
  private TicketOffice.Issued buy(TicketOffice.Order order) throws IOException {
    List<String> failures = new ArrayList<>();
    boolean unknown = false;
    boolean unreadable = false;
    for (Member origin : answeringFirst()) {
      try {
        return client.post(origin.id(), TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class);
      } catch (HttpError e) {
        if (e.status() != 404 && e.status() != 503) {
          throw e;
        }
        unknown |= e.status() == 404;
        unreadable |= e.status() == 503;
        failures.add(e.getMessage());
      } catch (IOException e) {
        failures.add(e.getMessage());
      }
    }
    if (unknown && !unreadable) {
      throw unknown(String.valueOf(order.show()));
    }
    throw new IOException("no origin can sell the show now: " + String.join("; ", failures));
  }

  /** So that a silent origin costs no timeout while another answers. */
  private List<Member> answeringFirst() {
    Optional<Member> first = NodePoll.first(cluster.origins(), client::isReady);
    return Stream.concat(first.stream(), cluster.origins().stream()).distinct().toList();
  }

  public static BadInputException unknown(String idOrTitle) {
    return new BadInputException(
        "no origin that answers has the show '" + idOrTitle + "'; see 'lumen shows'");
  }

  /** What interrupted publishes have left on the origins' machines, by origin. */
  public List<NodePoll.Answer<LocalLeftovers.Search>> drafts() {
    return NodePoll.ask(
        cluster.origins(),
        id -> client.get(id, OriginServer.DRAFTS_PATH, LocalLeftovers.Search.class));
  }

  /** Has each origin delete its {@link #drafts} of the show, and says which went. */
  public List<NodePoll.Answer<LocalLeftovers.Search>> discardDrafts(String idOrTitle) {
    OriginServer.Named show = new OriginServer.Named(idOrTitle);
    return NodePoll.ask(
        cluster.origins(),
        id -> client.post(id, OriginServer.DISCARD_PATH, show, LocalLeftovers.Search.class));
  }
}
