package com.lumendome.traces.operator;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.FormatGate;
import com.lumendome.host.Json;
import com.lumendome.keys.Keys;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.ErasureChange.TakeOverGroup;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.traces.server.ShowTraces;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.upgrade.DeletesImport;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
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
  private final ErasuresClient erasures;

  public TraceClient(ClusterFile cluster) {
    this.cluster = cluster;
    this.groups = cluster.traceIds();
    this.log = new DeleteLog(new Keys(cluster.settings().keys()).deleteLogFolder());
    this.client = new OperatorClient(cluster, TIMEOUT);
    this.reads = new KeyReads(groups, this);
    this.erasures = new ErasuresClient(cluster);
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

  /** It is no older than the control log is now. */
  public MergedRead readAll() throws IOException {
    return readEveryGroup("");
  }

  public MergedRead readGroup(List<String> group) throws IOException {
    return readAll(List.of(group), "");
  }

  /** It also tells which chunks crowd maps leave out, which costs the stores more. */
  MergedRead readAllMarked() throws IOException {
    return readEveryGroup("&marks=1");
  }

  private MergedRead readEveryGroup(String options) throws IOException {
    boolean mapMayLackGroups = erasures.summary().awaitsImport();
    MergedRead read = readAll(groups, options);
    return mapMayLackGroups ? read.checkingGroups() : read;
  }

  private MergedRead readAll(List<List<String>> some, String options) throws IOException {
    String index = TraceServer.query(erasures.position());
    String query = options + "&" + index;
    // The backup of a sealed group must be its last word.
    StorePages pages =
        (store, afterKey) ->
            page(store, afterKey, query + (cluster.member(store).sealed() ? "&sealed=1" : ""));
    UnbrokenPages.Lineages lineages =
        store -> {
          // A store that has gone back to 0.6.1 would ignore the index in a page's query. This it
          // refuses.
          call(store, "GET", TraceServer.ERASED_PATH + "?" + index, new byte[0]);
          return lineage(store);
        };
    return new MergedRead(some, new UnbrokenPages(some, pages, lineages), RESTART_WAIT);
  }

  private long lineage(String store) throws IOException {
    return Json.read(call(store, "GET", TraceServer.LINEAGE_PATH, new byte[0]), Long.class);
  }

  /** The one that two of the group's stores have. */
  public long lineage(List<String> group) throws IOException {
    GroupAnswers answers =
        GroupAnswers.ask(
            group,
            store -> client.call(store, "GET", TraceServer.LINEAGE_PATH, new byte[0]),
            THIRD_STORE_WAIT);
    checkAnswered(answers.gaps());
    List<Long> told = answers.bodies().stream().map(body -> Json.read(body, Long.class)).toList();
    return told.stream()
        .filter(it -> it != 0 && Collections.frequency(told, it) >= GroupAnswers.ENOUGH)
        .findAny()
        .orElseThrow(
            () ->
                new IOException(
                    "no two of "
                        + StoreGroups.name(group)
                        + " work together yet; see 'lumen status'"));
  }

  /**
   * Throws unless the control log may decide deletes. A log that began over the stores of a release
   * without one first takes theirs over.
   */
  ErasureSummary beginDeleting() throws IOException {
    ErasureSummary now = erasures.summary();
    if (now.awaitsImport()) {
      throw FormatGate.closedTo("deleting or restoring traces");
    }
    if (needsImport(now)) {
      DeletesImport.plan(this, cluster, Set.of()).carryOut();
      return erasures.summary();
    }
    return now;
  }

  /**
   * The change that makes a store's group follow the log, though an upgrade has missed it. It
   * throws if the log's deletes of shows would erase chunks there, which may have come after them.
   */
  public TakeOverGroup planTakeOver(String store) throws IOException {
    if (groups.stream().noneMatch(group -> group.contains(store))) {
      throw new BadInputException(store + " is no trace store of this cluster");
    }
    List<String> group = new StoreGroups(groups).groupOf(store);
    long lineage = lineage(group);
    if (!erasures.summary().owns(lineage)) {
      Set<String> atRisk = new TreeSet<>();
      for (String member : group) {
        byte[] shows = call(member, "GET", TraceServer.AT_RISK_PATH, new byte[0]);
        atRisk.addAll(List.of(Json.read(shows, String[].class)));
      }
      if (!atRisk.isEmpty()) {
        throw new IOException(
            "nothing was changed, since %s lacks a delete of show %s, which would erase its chunks. To keep them, run its folders in a new cluster, and make a backup there"
                .formatted(StoreGroups.name(group), String.join(" and ", atRisk)));
      }
    }
    return new TakeOverGroup(lineage);
  }

  /** Whether the stores may have deletes that the control log has yet to take over. */
  public boolean needsImport() throws IOException {
    return needsImport(erasures.summary());
  }

  private boolean needsImport(ErasureSummary log) throws IOException {
    if (log.inForce() || log.awaitsImport()) {
      return log.awaitsImport();
    }
    for (List<String> group : groups) {
      if (!log.owns(lineage(group))) {
        return true;
      }
    }
    return false;
  }

  /** The sum of the groups' own counts will do if only one has chunks, or if one cannot be read. */
  private long countOnce(List<Long> byGroup, Supplier<List<byte[]>> keyPrefixes, long most) {
    long sum = byGroup.stream().mapToLong(Long::longValue).sum();
    return byGroup.stream().filter(chunks -> chunks > 0).count() < 2
        ? sum
        : reads.count(keyPrefixes.get(), most).orElse(sum);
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
   * Returns once the control log has the ban, and two stores of every group have synced it. It is
   * safe to repeat.
   *
   * @return how many chunks went
   */
  public long delete(DeleteRequest request) throws IOException {
    beginDeleting();
    List<Long> byGroup = new ArrayList<>();
    for (List<String> group : groups) {
      // A store that does not answer must not hold the delete back.
      byGroup.add(count(group, request, new ArrayList<>()));
    }
    long chunks = countOnce(byGroup, () -> keyPrefixes(request), Long.MAX_VALUE);
    erasures.commit(new BanViewers(List.of(request.ban().key()), false));
    // The name spares the stores a search of their disks.
    confirm(
        new DeleteList().add(List.of(request.tombstone())),
        "POST",
        TraceServer.DELETE_PATH,
        Json.write(request));
    return chunks;
  }

  /**
   * Deletes everybody's chunks of a show that were saved before the call, and bans nobody.
   *
   * @return how many went, counted up to {@link Ledger#MOST_COUNTED}
   */
  public long deleteShow(String id) throws IOException {
    Digest show = DeleteRequest.showId(id);
    beginDeleting();
    List<Long> byGroup = new ArrayList<>();
    for (List<String> group : groups) {
      List<ShowTraces> held = describe(group, show);
      byGroup.add(held.stream().mapToLong(ShowTraces::chunks).max().orElse(0));
    }
    long chunks = countOnce(byGroup, () -> List.of(Layout.chunksOf(show)), Ledger.MOST_COUNTED);
    new ShowErasure(erasures, ShowErasure.Stores.reachedBy(client, groups), new SecureRandom())
        .decide(show, 0);
    Set<String> erased = erasures.summary().of(show.toString()).erased();
    confirm(
        new DeleteList().addErased(show.toString(), erased),
        "GET",
        TraceServer.ERASED_PATH + "?" + TraceServer.query(erasures.position()),
        new byte[0]);
    return chunks;
  }

  /** Notes a delete that the log has taken, and asks two stores of each group to sync it. */
  private void confirm(DeleteList deleted, String method, String path, byte[] body)
      throws IOException {
    List<String> gaps = new ArrayList<>();
    IOException unnoted = null;
    try {
      log.add(deleted.entries());
    } catch (IOException e) {
      unnoted = e;
    }
    for (List<String> group : groups) {
      callTwo(group, method, path, body, gaps);
    }
    if (!gaps.isEmpty()) {
      throw new IOException(
          "the delete stands, but two stores of each group have yet to carry it out, as they will once they can. Run it again to be sure ("
              + String.join("; ", gaps)
              + ")");
    }
    if (unnoted != null) {
      throw new IOException(
          "the stores have carried out the delete, but a restore after the loss of the cluster could undo it, since it cannot be noted in %s. Mend that, and run it again"
              .formatted(log.folder()),
          unnoted);
    }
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

  /**
   * For each of these bans that covers chunks which the stores serve, their viewer and how many. It
   * reads every chunk, unless there is no ban.
   */
  public static Map<Tombstone, Long> chunksUnder(Set<Ban> bans, MergedRead read)
      throws IOException {
    Map<Tombstone, Long> counts = new HashMap<>();
    for (Entry.Chunk chunk; !bans.isEmpty() && (chunk = read.next()) != null; ) {
      String viewer = chunk.viewer();
      Ban.covering(viewer, chunk.show()).stream()
          .filter(bans::contains)
          .forEach(ban -> counts.merge(new Tombstone(ban.show(), viewer), 1L, Long::sum));
    }
    checkAnswered(read.unread());
    return counts;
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

  public static void checkAnswered(List<String> gaps) throws IOException {
    if (!gaps.isEmpty()) {
      throw new IOException(
          "two stores of each group must answer (" + String.join("; ", gaps) + ")");
    }
  }

  public List<ShowTraces> describe(List<String> group, Digest show) throws IOException {
    String path = TraceServer.SHOWS_PATH + show;
    GroupAnswers answers =
        GroupAnswers.ask(
            group, store -> client.call(store, "GET", path, new byte[0]), Duration.ZERO);
    if (!answers.enough()) {
      throw new IOException(
          "nothing was deleted, since two stores of each group must answer ("
              + String.join("; ", answers.gaps())
              + ")");
    }
    return answers.bodies().stream().map(body -> Json.read(body, ShowTraces.class)).toList();
  }

  private long count(List<String> group, DeleteRequest request, List<String> gaps)
      throws IOException {
    return postToTwo(group, TraceServer.COUNT_PATH, request, gaps).stream()
        .mapToLong(body -> Json.read(body, Long.class))
        .max()
        .orElse(0);
  }

  /** Equal in two clusters only if they share their keys. */
  String authority() throws IOException {
    return Digest.of(Files.readAllBytes(new Keys(cluster.settings().keys()).authoritiesFile()))
        .toString();
  }

  public ErasuresClient erasures() {
    return erasures;
  }

  public DeleteLog log() {
    return log;
  }

  /** Saves the entries on this store and a peer, and returns how many were not refused. */
  long restore(String store, String path, List<? extends Entry> entries) throws IOException {
    return Json.read(call(store, "POST", path, Entry.encodeAll(entries)), Long.class);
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
    erasures.close();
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
