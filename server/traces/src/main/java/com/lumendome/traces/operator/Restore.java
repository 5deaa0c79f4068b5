package com.lumendome.traces.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.keys.Ticket;
import com.lumendome.node.map.KnownMap;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.operator.DeletedShows.Verdict;
import com.lumendome.traces.server.DeleteRequest;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.NamelessBan;
import com.lumendome.traces.wire.RestoreNote;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Adds a backup to what running stores hold. It takes nothing from them but the traces of viewers
 * whom this machine or a site knows as deleted, and is safe to repeat. Deletes go first, so one
 * that is cut short has undone none.
 */
public final class Restore {
  /** A store takes a batch in one go, and its live uploads wait for some 20 ms meanwhile. */
  private static final int BATCH_CHUNKS = 800;

  /** A request's body may have 1 MiB. */
  private static final int BATCH_BYTES = 900_000;

  /** Each costs a store one seek for every show. */
  private static final int BATCH_DELETES = 100;

  /** Three rounds of a group's stores. */
  private static final int ATTEMPTS = 9;

  private static final Duration PAUSE = Duration.ofMillis(300);

  /**
   * What became of the backup's chunks.
   *
   * @param saved those that the stores now hold, whether or not they did before
   * @param deleted those of deleted viewers and shows
   * @param expired all others, if the backup is older than traces are kept
   * @param deletedShows those that are left out whole
   * @param erased chunks of deleted viewers that the stores held before
   * @param banned viewers whom only the backup knew as deleted, and whom the stores now refuse
   * @param silentSites those that did not tell which deletes they know
   * @param doubts what only the operator can decide; none if the restore is whole
   */
  public record Outcome(
      long saved,
      long deleted,
      long expired,
      Set<Digest> deletedShows,
      long erased,
      long banned,
      List<String> silentSites,
      List<String> doubts) {}

  /** Whether a name that a backup knows as deleted is that viewer's here too. */
  public enum Viewers {
    SAME,
    OTHER
  }

  /**
   * What the operator has decided.
   *
   * @param despiteDelete shows to restore although the backup does not know all their deletes
   * @param viewers if not given, they are the same in a backup that was made with these keys
   * @param despiteSilentSites whether to go on although such a site may be alone in knowing a
   *     delete
   */
  public record Choices(
      Set<Digest> despiteDelete, Optional<Viewers> viewers, boolean despiteSilentSites) {}

  /** What the stores said at one moment, and what follows for the backup's shows. */
  private record Known(Deletes stores, Map<Digest, Verdict> deletedShows) {}

  private final TraceClient client;
  private final StoreGroups groups;
  private final Set<Digest> despiteDelete;
  private final Optional<Viewers> viewers;
  private final Set<Entry> backedUp;
  private final List<GroupHeads> headsAtBackup;
  private final SiteDeletes sites;
  private final DeletedShows deletedShows;
  private final List<String> doubts = new ArrayList<>();
  private final Set<String> failedStores = ConcurrentHashMap.newKeySet();
  private volatile Known known;
  private long banned;

  private Restore(KnownMap map, TraceClient client, Backup backup, Choices choices)
      throws IOException {
    ClusterFile cluster = map.cluster();
    despiteDelete = choices.despiteDelete();
    boolean own = client.authority().equals(backup.summary().authority());
    viewers = choices.viewers().or(() -> Optional.of(Viewers.SAME).filter(_ -> own));
    this.client = client;
    groups = new StoreGroups(cluster.traceIds());
    backedUp = backup.deletes();
    headsAtBackup = Objects.requireNonNullElse(backup.summary().heads(), List.of());
    sites = SiteDeletes.ask(cluster);
    deletedShows =
        new DeletedShows(
            backup.summary(),
            backedUp,
            Stream.concat(sites.viewers().ofShows().stream(), client.log().showHistory().stream()));
    known = learn();
    if (!choices.despiteSilentSites()) {
      checkNoDeleteIsMissed(map);
    }
  }

  /** No site is needed while every group has all that it had at the backup. */
  private void checkNoDeleteIsMissed(KnownMap map) throws IOException {
    Optional<String> unasked =
        sites.silent().isEmpty()
            ? map.doubt().map(doubt -> doubt + ". Mend that")
            : Optional.of(
                "these sites, which would know them, did not answer: %s. Start them"
                    .formatted(String.join(", ", sites.silent())));
    if (unasked.isPresent()
        && !client.heads().stream().allMatch(now -> headsAtBackup.stream().anyMatch(now::follow))) {
      throw new IOException(
          "nothing was restored. The stores may have lost deletes since the backup, and %s, or add --despite-silent-sites"
              .formatted(unasked.get()));
    }
  }

  /**
   * Restores the backup.
   *
   * @param progress is told how many of the backup's chunks are done
   */
  public static Outcome run(
      KnownMap map, Backup backup, Choices choices, Instant now, LongConsumer progress)
      throws IOException {
    ClusterFile cluster = map.cluster();
    boolean tooOld =
        cluster
            .settings()
            .keepTraces()
            .filter(keep -> backup.summary().began().plus(keep).isBefore(now))
            .isPresent();
    try (TraceClient client = new TraceClient(cluster)) {
      Restore restore = new Restore(map, client, backup, choices);
      long erased = restore.sendDeletes() + restore.sendNamelessBans();
      SiteDeletes sites = restore.sites;
      if (tooOld) {
        return new Outcome(
            0,
            0,
            backup.summary().chunks(),
            Set.of(),
            erased,
            restore.banned,
            sites.silent(),
            restore.doubts);
      }
      long done = 0;
      long saved = 0;
      Set<Digest> shows = new HashSet<>();
      for (int part = 1; part <= backup.summary().parts(); part++) {
        List<Entry.Chunk> chunks = backup.chunks(part);
        for (Entry.Chunk chunk : chunks) {
          if (!restore.known.stores.bans(chunk.show(), chunk.viewer()) && shows.add(chunk.show())) {
            restore.checkNotBack(chunk);
          }
        }
        erased += restore.repeatDeletes(chunks.stream());
        saved +=
            restore.sendChunks(
                chunks,
                backup.isLeftOut(part)
                    ? TraceServer.RESTORE_LEFT_OUT_PATH
                    : TraceServer.RESTORE_PATH);
        done += chunks.size();
        if (done > 0) {
          progress.accept(done);
        }
      }
      Map<Digest, Verdict> verdicts = restore.known.deletedShows;
      shows.retainAll(verdicts.keySet());
      for (Digest show : List.copyOf(shows)) {
        if (verdicts.get(show) == Verdict.DOUBTFUL) {
          shows.remove(show);
          restore.doubts.add(
              "show %s was left out. Its traces were deleted, but perhaps before the backup or in another cluster. To restore it, add --despite-delete %s"
                  .formatted(show, show));
        }
      }
      return new Outcome(
          saved, done - saved, 0, shows, erased, restore.banned, sites.silent(), restore.doubts);
    } catch (UncheckedIOException e) {
      throw new IOException(
          "the restore is only partly done; run it again (" + e.getMessage() + ")", e);
    }
  }

  private Known learn() throws IOException {
    MergedRead read = client.readAll();
    Deletes stores = read.deletes();
    if (!read.gaps().isEmpty()) {
      throw new IOException(
          "a restore needs the stores' deletes, but " + String.join("; ", read.gaps()));
    }
    Map<Digest, Verdict> verdicts = deletedShows.judge(stores);
    verdicts.keySet().removeAll(despiteDelete);
    return new Known(stores, verdicts);
  }

  /** An earlier restore may not have heard of the show's delete, as when the sites were away. */
  private void checkNotBack(Entry.Chunk first) throws IOException {
    Digest show = first.show();
    if (known.deletedShows.get(show) == Verdict.AFTER_THE_BACKUP && client.holds(first)) {
      doubts.add(
          "show %s was deleted after the backup, but the stores hold chunks of it from the backup. Run 'lumen traces delete' with --show %s"
              .formatted(show, show));
    }
  }

  /** From then on the stores themselves refuse a deleted viewer's chunks. Returns how many went. */
  private long sendDeletes() throws IOException {
    Set<Entry> logged = client.log().finished();

    Set<Entry> missing = new HashSet<>(backedUp);
    missing.addAll(logged);
    missing.removeAll(DeleteLog.portable(known.stores));
    Set<Entry> news = new HashSet<>(backedUp);
    news.removeAll(logged);
    noteShowDeletes(logged);
    Set<Entry> withheld = withhold(news.stream().filter(missing::contains).toList());
    missing.removeAll(withheld);
    news.removeAll(withheld);
    long erased = 0;
    for (Entry delete : List.copyOf(missing)) {
      if (ShowDelete.recordedIn(delete).isEmpty()) {
        long chunks = chunksUnder(delete);
        if (chunks > 0 && news.remove(delete)) {
          // In another cluster the name may have been somebody else's.
          missing.remove(delete);
          doubts.add(
              "the backup knows '%s' as deleted, and the stores hold %d chunks under that name, which were kept. If it is the same viewer, run 'lumen traces delete'"
                  .formatted(delete.viewer(), chunks));
        } else {
          erased += chunks;
          banned += news.contains(delete) ? 1 : 0;
        }
      }
    }
    client.log().addOrWarn(news);
    deletedShows.remembered().stream()
        .filter(note -> !known.stores.has(note))
        .forEach(missing::add);
    sendToEveryGroup(missing);
    return erased;
  }

  /**
   * A ban is final, and erases viewing records, so it waits until it is known whose the name is.
   */
  private Set<Entry> withhold(List<Entry> news) {
    Set<Entry> withheld =
        news.stream()
            .filter(delete -> ShowDelete.recordedIn(delete).isEmpty())
            .filter(delete -> !viewers.equals(Optional.of(Viewers.SAME)))
            .filter(delete -> !sites.viewers().covers(delete.viewer(), delete.show().toString()))
            .collect(Collectors.toSet());
    if (viewers.isEmpty() && !withheld.isEmpty()) {
      doubts.add(
          "the backup may be another cluster's, so %d of its deletes of viewers were not repeated here, such as that of '%s'. Run it again with --viewers same if the names are the same people's here, or else with --viewers other"
              .formatted(
                  withheld.size(),
                  withheld.stream().map(Entry::viewer).sorted().toList().getFirst()));
    }
    return withheld;
  }

  /** The stores keep each question, so that a repeat asks it too until it is answered. */
  private void noteShowDeletes(Set<Entry> logged) throws IOException {
    Deletes stores = known.stores;
    Set<Entry> knownHere = DeleteLog.portable(stores);
    knownHere.addAll(logged);
    Set<Entry> notes = new HashSet<>();
    Set<Entry> history = new HashSet<>();
    Set<Digest> doubted = new HashSet<>();
    // Older copies of the disks have not carried out a delete, whatever this machine has logged.
    boolean rolledBack =
        client.heads().stream()
            .anyMatch(now -> headsAtBackup.stream().anyMatch(now::areRolledBackFrom));
    for (ShowDelete delete :
        backedUp.stream().flatMap(it -> ShowDelete.recordedIn(it).stream()).toList()) {
      Digest show = delete.show();
      // What only the sites know, an earlier restore may have missed.
      boolean news = !knownHere.contains(delete.record());
      boolean unsettled =
          stores.generation(show) < delete.generation()
              && !stores.has(RestoreNote.DISMISSED.on(delete));
      boolean open =
          unsettled
              && (stores.has(RestoreNote.DOUBTED.on(delete))
                  || (rolledBack && client.countShow(show) > 0));
      if (news && !deletedShows.remembered().contains(delete.record())) {
        history.add(RestoreNote.IMPORTED.on(delete));
      }
      if (unsettled && rolledBack && !open) {
        // The copies hold nothing of the show, so whatever a repeat finds has come since.
        notes.add(RestoreNote.DISMISSED.on(delete));
      } else if (despiteDelete.contains(show)) {
        if (open) {
          notes.add(RestoreNote.DISMISSED.on(delete));
        }
      } else if (open || (news && client.countShow(show) > 0)) {
        notes.add(RestoreNote.DOUBTED.on(delete));
        doubted.add(show);
      }
    }
    client.log().addOrWarn(history);
    notes.addAll(history);
    sendToEveryGroup(notes);
    for (Digest show : doubted) {
      doubts.add(
          "the backup knows a delete of show %s, and the stores hold chunks of it, which were kept. If they came from an earlier backup or copy of the stores, delete the show's traces with --show %s. Either way, then restore this one with --despite-delete %s"
              .formatted(show, show, show));
    }
  }

  /**
   * Bans the viewers whom only the sites know as deleted, and erases what they have uploaded since
   * the stores forgot them. Returns how many chunks went.
   */
  private long sendNamelessBans() throws IOException {
    known = learn();
    Set<String> named =
        known.stores.all().stream().map(it -> NamelessBan.of(it).key()).collect(Collectors.toSet());
    Set<Entry> bans = new HashSet<>();
    sites.viewers().keys().stream()
        .filter(key -> !named.contains(key))
        .flatMap(key -> NamelessBan.parse(key).stream())
        .forEach(ban -> bans.add(ban.note()));
    if (bans.isEmpty()) {
      return 0;
    }
    // Stores that have the bans erase by themselves, and then nothing would be left to count.
    long erased = repeatDeletesOfHeldViewers();
    sendToEveryGroup(bans);
    return erased + repeatDeletesOfHeldViewers();
  }

  private long repeatDeletesOfHeldViewers() throws IOException {
    MergedRead read = client.readAll();
    long erased = repeatDeletes(Stream.generate(read::nextHeld).takeWhile(Objects::nonNull));
    TraceClient.checkAnswered(read.gaps());
    return erased;
  }

  /** Sites keep no names, so a delete can be repeated in full only for a viewer with a chunk. */
  private long repeatDeletes(Stream<Entry.Chunk> chunks) throws IOException {
    Set<Entry> lost =
        chunks
            .filter(chunk -> !known.stores.bans(chunk.show(), chunk.viewer()))
            .flatMap(chunk -> NamelessBan.named(chunk, sites.viewers().keys()).stream())
            .collect(Collectors.toSet());
    long erased = 0;
    for (Entry delete : lost) {
      erased += chunksUnder(delete);
    }
    client.log().addOrWarn(lost);
    sendToEveryGroup(lost);
    return erased;
  }

  private void sendToEveryGroup(Set<Entry> deletes) {
    for (List<Entry> batch :
        deletes.stream().gather(Gatherers.windowFixed(BATCH_DELETES)).toList()) {
      groups.members().forEach(stores -> send(stores, TraceServer.RESTORE_PATH, () -> batch));
    }
  }

  /** Earlier versions also deleted longer spellings of a name, which no ticket can hold. */
  private long chunksUnder(Entry delete) throws IOException {
    return delete.viewer().getBytes(UTF_8).length > Ticket.MAX_VIEWER_BYTES
        ? 0
        : client.count(
            new DeleteRequest(
                delete.viewer(),
                delete.show().equals(Entry.Tombstone.EVERY_SHOW)
                    ? null
                    : delete.show().toString()));
  }

  private long sendChunks(List<Entry.Chunk> chunks, String path) {
    // By the store to try first, which spreads the work as live uploads do.
    Map<List<String>, List<Entry.Chunk>> byStores =
        chunks.stream().collect(Collectors.groupingBy(chunk -> groups.forViewer(chunk.viewer())));
    return byStores.entrySet().stream()
        .gather(
            Gatherers.mapConcurrent(
                Math.max(1, byStores.size()),
                share -> sendShare(share.getKey(), path, share.getValue())))
        .mapToLong(Long::longValue)
        .sum();
  }

  private long sendShare(List<String> stores, String path, List<Entry.Chunk> chunks) {
    long saved = 0;
    for (int from = 0, to = 0; from < chunks.size(); from = to) {
      for (int bytes = 0;
          to < chunks.size() && to - from < BATCH_CHUNKS && bytes < BATCH_BYTES;
          to++) {
        bytes += chunks.get(to).encode().length;
      }
      List<Entry.Chunk> batch = chunks.subList(from, to);
      saved += send(stores, path, () -> stillWanted(batch));
    }
    return saved;
  }

  /**
   * A store takes only its present generation of a show, so it turns these away after a further
   * delete.
   */
  private List<? extends Entry> stillWanted(List<Entry.Chunk> chunks) {
    Known now = known;
    return chunks.stream()
        .filter(
            chunk ->
                !now.deletedShows.containsKey(chunk.show())
                    && !backedUp.contains(new Entry.Tombstone(chunk.show(), chunk.viewer()))
                    && !backedUp.contains(
                        new Entry.Tombstone(Entry.Tombstone.EVERY_SHOW, chunk.viewer()))
                    && !now.stores.bans(chunk.show(), chunk.viewer()))
        .map(chunk -> chunk.inGeneration(now.stores.generation(chunk.show())))
        .toList();
  }

  private long send(List<String> stores, String path, Supplier<List<? extends Entry>> entries) {
    List<String> order =
        stores.stream().sorted(Comparator.comparing(Set.copyOf(failedStores)::contains)).toList();
    for (int attempt = 0; ; attempt++) {
      String store = order.get(attempt % order.size());
      try {
        if (attempt > 0 && attempt % order.size() == 0) {
          LockSupport.parkNanos(PAUSE.toNanos());
          known = learn();
        }
        long saved = client.restore(store, path, entries.get());
        failedStores.remove(store);
        return saved;
      } catch (IOException e) {
        failedStores.add(store);
        if (attempt + 1 == ATTEMPTS) {
          throw new UncheckedIOException(e.getMessage(), e);
        }
      }
    }
  }
}
