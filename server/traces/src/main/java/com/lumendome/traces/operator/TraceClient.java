package com.lumendome.traces.operator;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.keys.Keys;
import com.lumendome.node.keys.NotedTraceGroups;
import com.lumendome.node.map.KnownMap;
import com.lumendome.traces.DiskClaim;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.server.DeleteAnswer;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.traces.server.ForgetRequest;
import com.lumendome.traces.server.ShowTraces;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and deletes traces with the operator credential. Calls block. */
public final class TraceClient implements StorePages, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** Time for a third store to have its say, once the other two have answered. */
  private static final Duration THIRD_STORE_WAIT = Duration.ofSeconds(1);

  /** Time for a store to restart and catch up. */
  private static final Duration RESTART_WAIT = Duration.ofSeconds(30);

  private final ClusterFile cluster;
  private final List<List<String>> groups;
  private final OperatorClient client;
  private final DeleteLog log;
  private final KeyReads reads;

  public TraceClient(ClusterFile cluster) {
    this.cluster = cluster;
    this.groups = cluster.traceIds();
    this.log = new DeleteLog(new Keys(cluster.settings().keys()).deleteLogFolder());
    this.client = new OperatorClient(cluster, TIMEOUT);
    this.reads = new KeyReads(groups, this);
  }

  /** Every chunk that one store holds. Throws if it is down, or has not caught up. */
  public void readStore(String store, Consumer<Entry.Chunk> reader) throws IOException {
    for (List<Entry> page = page(store, null);
        !page.isEmpty();
        page = page(store, Layout.key(page.getLast()))) {
      for (Entry entry : page) {
        if (entry instanceof Entry.Chunk chunk) {
          reader.accept(chunk);
        }
      }
    }
  }

  public MergedRead readAll() {
    return readAll(this);
  }

  private MergedRead readAll(StorePages pages) {
    return new MergedRead(groups, new UnbrokenPages(groups, pages, this::lineage), RESTART_WAIT);
  }

  /** It also tells which chunks crowd maps leave out, which costs the stores more. */
  MergedRead readAllMarked() {
    return readAll((store, afterKey) -> page(store, afterKey, "&marks=1"));
  }

  private long lineage(String store) throws IOException {
    try {
      return Json.read(
          client.call(store, "GET", TraceServer.LINEAGE_PATH, new byte[0]), Long.class);
    } catch (HttpError e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  List<GroupHeads> heads() throws IOException {
    List<GroupHeads> heads = new ArrayList<>();
    for (List<String> group : groups) {
      GroupAnswers answers =
          GroupAnswers.ask(
              group,
              store -> client.call(store, "GET", TraceServer.HEADS_PATH, new byte[0]),
              THIRD_STORE_WAIT);
      heads.add(
          GroupHeads.ofTwoAmong(
              answers.bodies().stream().map(body -> Json.read(body, GroupHeads.class)).toList()));
    }
    return heads;
  }

  /** Whether the stores hold this chunk, in any generation. */
  boolean holds(Entry.Chunk chunk) throws IOException {
    byte[] key = Layout.key(chunk.inGeneration(0));
    byte[] justBefore = Arrays.copyOf(key, key.length - 1);
    MergedRead read = reads.after(justBefore);
    Entry.Chunk first = read.next();
    checkAnswered(read.gaps());
    return first != null && Arrays.equals(Layout.key(first.inGeneration(0)), key);
  }

  /** Empty if the groups' own counts will do, or if a group cannot be read. */
  private OptionalLong countOnce(
      Collection<Long> byGroup, Supplier<List<byte[]>> keyPrefixes, long most) {
    return byGroup.stream().filter(chunks -> chunks > 0).count() < 2
        ? OptionalLong.empty()
        : reads.count(keyPrefixes.get(), most);
  }

  /** None if the stores cannot list their shows, which must not hold a delete back. */
  private List<byte[]> keyPrefixes(DeleteRequest request) {
    try {
      return (request.show() == null ? shows() : Set.of(request.show()))
          .stream().map(show -> Layout.chunksOf(Digest.parse(show), request.viewer())).toList();
    } catch (IOException e) {
      return List.of();
    }
  }

  /**
   * Returns once two stores of every group have synced the tombstone. It is safe to repeat.
   *
   * @return how many chunks went
   */
  public long delete(DeleteRequest request) throws IOException {
    List<String> gaps = new ArrayList<>();
    Set<String> known = new TreeSet<>();
    long chunks = 0;

    // Groups copy each other's deletes, so a later one may have nothing left by its turn.
    Queue<Long> before = new ArrayDeque<>();
    for (List<String> group : groups) {
      // A store that does not answer is for the delete itself to report.
      before.add(count(group, request, new ArrayList<>()));
    }
    OptionalLong once = countOnce(before, () -> keyPrefixes(request), Long.MAX_VALUE);
    for (List<String> group : groups) {
      // A group that is joining has been noted by two stores, so by one of any two.
      long most = before.remove();
      for (byte[] body : postToTwo(group, TraceServer.DELETE_PATH, request, gaps)) {

        DeleteAnswer answer = Json.read(body, DeleteAnswer.class);
        most = Math.max(most, answer.chunks());
        known.addAll(answer.groups());
      }
      chunks += most;
    }
    checkDone(gaps, known);
    note(request.tombstone());
    return once.orElse(chunks);
  }

  /**
   * Deletes everybody's chunks of a show that were saved before the call, and bans nobody.
   *
   * @return how many went, counted up to {@link Ledger#MOST_COUNTED}
   */
  public long deleteShow(String id, Instant now) throws IOException {
    String path = TraceServer.SHOWS_PATH + id;
    int generation = 0;
    List<Long> byGroup = new ArrayList<>();
    // Every group gets the same generation. Otherwise one group's delete, once the others had
    // copied it, could take chunks that were saved after this call.
    for (List<String> group : groups) {
      List<ShowTraces> held = describe(group, path);
      generation =
          Math.max(generation, held.stream().mapToInt(ShowTraces::generation).max().orElse(0));
      byGroup.add(held.stream().mapToLong(ShowTraces::chunks).max().orElse(0));
    }
    long chunks =
        countOnce(byGroup, () -> List.of(Layout.chunksOf(Digest.parse(id))), Ledger.MOST_COUNTED)
            .orElse(byGroup.stream().mapToLong(Long::longValue).sum());
    ShowDelete delete = log.begin(Digest.parse(id), generation);
    List<String> gaps = new ArrayList<>();
    Entry intent = new DeleteIntent(delete, now).tombstone();
    for (List<String> group : groups) {
      callTwo(group, "POST", TraceServer.RESTORE_PATH, intent.encode(), gaps);
    }
    if (!gaps.isEmpty()) {
      throw new IOException("nothing was deleted; run it again (" + String.join("; ", gaps) + ")");
    }
    Set<String> known = new TreeSet<>();
    String target = path + "/before/" + delete.generation() + "?at=" + now.toEpochMilli();
    for (List<String> group : groups) {
      for (byte[] body : callTwo(group, "DELETE", target, new byte[0], gaps)) {
        known.addAll(Json.read(body, DeleteAnswer.class).groups());
      }
    }
    checkDone(gaps, known);
    note(delete.record(), intent);
    return chunks;
  }

  /** How many chunks the stores hold of a viewer. */
  public long count(DeleteRequest request) throws IOException {
    List<String> gaps = new ArrayList<>();
    long chunks = 0;
    for (List<String> group : groups) {
      chunks += count(group, request, gaps);
    }
    checkAnswered(gaps);
    return chunks;
  }

  /** As {@link #deleteShow} counts. */
  long countShow(Digest show) throws IOException {
    long chunks = 0;
    for (List<String> group : groups) {
      chunks +=
          describe(group, TraceServer.SHOWS_PATH + show).stream()
              .mapToLong(ShowTraces::chunks)
              .max()
              .orElse(0);
    }
    return chunks;
  }

  /** The ids of the shows of which stores hold chunks. */
  public Set<String> shows() throws IOException {
    Set<String> shows = new TreeSet<>();

    for (List<String> group : groups) {
      GroupAnswers answers =
          GroupAnswers.ask(
              group,
              store -> client.call(store, "GET", TraceServer.SHOW_LIST_PATH, new byte[0]),
              Duration.ZERO);
      checkAnswered(answers.gaps());
      answers.bodies().forEach(body -> shows.addAll(List.of(Json.read(body, String[].class))));
    }
    return shows;
  }

  static void checkAnswered(List<String> gaps) throws IOException {
    if (!gaps.isEmpty()) {
      throw new IOException(
          "two stores of each group must answer (" + String.join("; ", gaps) + ")");
    }
  }

  private void note(Entry... entries) throws IOException {
    try {
      log.add(List.of(entries));
    } catch (IOException e) {
      throw new IOException(
          "the stores have carried out the delete, but a restore could undo it, since it cannot be noted in %s. Mend that, and run it again"
              .formatted(log.folder()),
          e);
    }
  }

  /** Asks all three, since only one may know the generation that a failed delete announced. */
  private List<ShowTraces> describe(List<String> group, String path) throws IOException {
    GroupAnswers answers =
        GroupAnswers.ask(
            group, store -> client.call(store, "GET", path, new byte[0]), THIRD_STORE_WAIT);
    Optional<HttpError> bad = answers.refusal(400);
    if (bad.isPresent()) {
      throw new BadInputException(String.valueOf(bad.get().getMessage()));
    }
    if (!answers.enough()) {
      throw new IOException(
          "nothing was deleted, since two stores of each group must answer ("
              + String.join("; ", answers.gaps())
              + ")");
    }
    return answers.bodies().stream().map(body -> Json.read(body, ShowTraces.class)).toList();
  }

  private void checkDone(List<String> gaps, Set<String> knownGroups) throws IOException {
    gaps.addAll(MergedRead.unlisted(knownGroups, groups));
    if (!gaps.isEmpty()) {
      throw new IOException(
          "the delete may be only partly done; run it again (" + String.join("; ", gaps) + ")");
    }
  }

  private long count(List<String> group, DeleteRequest request, List<String> gaps)
      throws IOException {
    return postToTwo(group, TraceServer.COUNT_PATH, request, gaps).stream()
        .mapToLong(body -> Json.read(body, Long.class))
        .max()
        .orElse(0);
  }

  /**
   * Tells every group that the disks of all are one cluster's, so they copy each other's deletes.
   */
  public void adopt() throws IOException {
    byte[] word = DiskClaim.adoption(new SecureRandom().nextLong()).encode();
    List<String> gaps = new ArrayList<>();
    for (List<String> group : groups) {
      gaps.addAll(
          GroupAnswers.ask(
                  group,
                  store -> client.call(store, "POST", TraceServer.RESTORE_PATH, word),
                  Duration.ZERO)
              .gaps());
    }
    if (!gaps.isEmpty()) {
      throw new IOException("not every group was adopted (" + String.join("; ", gaps) + ")");
    }
  }

  /**
   * Makes the stores stop counting on a group that the cluster file no longer lists.
   *
   * @param deadSites those that need not answer, since the operator knows that they do not run
   */
  public void forget(List<String> stores, List<String> deadSites, KnownMap map) throws IOException {
    String name = KnownGroups.name(stores);
    if (groups.stream().map(KnownGroups::name).anyMatch(name::equals)) {
      throw new BadInputException("take " + name + " out of the cluster file first");
    }
    deadSites.forEach(cluster::site);
    // Only the machine that has every node's keys can tell which stores have none.
    boolean issuesKeys =
        cluster.registrarIds().getFirst().stream()
            .allMatch(id -> NotedTraceGroups.hasKeys(cluster, id));
    // As when the ids that 'init' wrote are changed: the others cannot have run yet.
    List<List<String>> mayHaveRun =
        groups.stream()
            .filter(
                group ->
                    !issuesKeys
                        || group.stream().anyMatch(id -> NotedTraceGroups.hasKeys(cluster, id)))
            .toList();
    // A group that still runs would say saved to them, even for a viewer who is deleted later.
    if (!mayHaveRun.isEmpty()) {
      SiteStores.checkUnused(stores, map.orRefuse("nothing was forgotten"), deadSites);
    }
    boolean wasNoted = NotedTraceGroups.forget(cluster, stores);
    byte[] request = Json.write(new ForgetRequest(name));
    List<String> gaps = new ArrayList<>();
    for (List<String> group : wasNoted ? mayHaveRun : groups) {
      GroupAnswers answers =
          GroupAnswers.ask(
              group,
              store -> client.call(store, "POST", TraceServer.FORGET_PATH, request),
              Duration.ZERO);
      // Stores that never met the group have nothing to forget.
      if (!wasNoted || answers.refusal(404).isEmpty()) {
        gaps.addAll(answers.gaps());
      }
    }
    if (!gaps.isEmpty()) {
      throw new IOException("not every group has forgotten it (" + String.join("; ", gaps) + ")");
    }
  }

  /** Equal in two clusters only if they share their keys. */
  String authority() throws IOException {
    return Digest.of(Files.readAllBytes(new Keys(cluster.settings().keys()).authoritiesFile()))
        .toString();
  }

  DeleteLog log() {
    return log;
  }

  /** Saves the entries on this store and a peer, and returns how many were not refused. */
  long restore(String store, String path, List<? extends Entry> entries) throws IOException {
    try {
      return Json.read(client.call(store, "POST", path, Entry.encodeAll(entries)), Long.class);
    } catch (HttpError e) {
      throw new IOException(
          e.status() == 404 ? store + " has not been upgraded yet" : e.getMessage(), e);
    }
  }

  @Override
  public List<Entry> page(String store, byte @Nullable [] afterKey) throws IOException {
    return page(store, afterKey, "");
  }

  private List<Entry> page(String store, byte @Nullable [] afterKey, String options)
      throws IOException {
    String query =
        "?groups=1&generations=1"
            + options
            + (afterKey == null ? "" : "&after=" + HexFormat.of().formatHex(afterKey));
    try {
      return Entry.readAll(call(store, "GET", TraceServer.READ_PATH + query, new byte[0]));
    } catch (BadInputException e) {
      throw new IOException(store + " sent a page that cannot be read", e);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private List<byte[]> postToTwo(List<String> group, String path, Object body, List<String> gaps)
      throws IOException {
    return callTwo(group, "POST", path, Json.write(body), gaps);
  }

  /** Returns the answers. If there are fewer than two, it tells {@code gaps} why. */
  private List<byte[]> callTwo(
      List<String> group, String method, String path, byte[] body, List<String> gaps)
      throws IOException {
    GroupAnswers answers =
        GroupAnswers.ask(group, store -> client.call(store, method, path, body), Duration.ZERO);
    gaps.addAll(answers.gaps());
    return answers.bodies();
  }

  private byte[] call(String store, String method, String path, byte[] body) throws IOException {
    try {
      return client.call(store, method, path, body);
    } catch (HttpError e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
