package com.lumendome.traces.operator;

import com.lumendome.config.ClusterFile;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange.BanViewers;
import com.lumendome.state.erasures.ErasureChange.RememberErased;
import com.lumendome.state.erasures.ErasureChange.RestoreEras;
import com.lumendome.state.erasures.ErasureSummary;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.erasures.Generations;
import com.lumendome.state.erasures.ShowEras;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.upgrade.OldDeletes;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Adds a backup to what running stores hold. It takes nothing from them but the traces of viewers
 * whom the backup or this machine knows as deleted, and is safe to repeat. Deletes go first, so one
 * that is cut short has undone none.
 */
public final class Restore {
  /** A store takes a batch in one go, and its live uploads wait for some 20 ms meanwhile. */
  private static final int BATCH_CHUNKS = 800;

  /** A request's body may have 1 MiB. */
  private static final int BATCH_BYTES = 900_000;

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
   * @param doubts what only the operator can decide; none if the restore is whole
   */
  public record Outcome(
      long saved,
      long deleted,
      long expired,
      Set<Digest> deletedShows,
      long erased,
      long banned,
      List<String> doubts) {}

  /** Whether a name that a backup knows as deleted is that viewer's here too. */
  public enum Viewers {
    SAME,
    OTHER
  }

  /**
   * What the operator has decided.
   *
   * @param despiteDelete shows to restore although their traces were deleted
   * @param viewers if not given, they are the same in a backup that was made with these keys
   */
  public record Choices(Set<Digest> despiteDelete, Optional<Viewers> viewers) {}

  /** What a restore does with a show. */
  enum Verdict {
    RESTORED,
    /** The cluster that saved it has deleted all of it that is in the backup. */
    DELETED,
    /** Some of it in the backup may have been deleted. */
    DOUBTFUL,
    /** The stores may hold an era that is known as erased, which only a delete can take out. */
    BLOCKED;

    static Verdict of(Set<String> backedUp, ShowEras here) {
      Predicate<String> isErased =
          era -> here.erased().contains(era) || OldDeletes.mayBeErased(era, here.erased());
      Set<String> held = withOriginals(here.held());
      if (held.stream().anyMatch(isErased)) {
        return BLOCKED;
      }
      if (here.erased().containsAll(backedUp)
          && !backedUp.stream().allMatch(OldDeletes::isUnnamed)) {
        return DELETED;
      }
      // Chunks of unknown origin were deleted here, and these may be the same.
      boolean maybeThose =
          here.erased().stream().anyMatch(OldDeletes::isUnnamed) && !held.containsAll(backedUp);
      return maybeThose || backedUp.stream().anyMatch(isErased) || overlap(backedUp, here.erased())
          ? DOUBTFUL
          : RESTORED;
    }

    /** Whether both have an era, or copies of one. */
    static boolean overlap(Set<String> some, Set<String> others) {
      return !Collections.disjoint(withOriginals(some), withOriginals(others));
    }

    private static Set<String> withOriginals(Set<String> eras) {
      return eras.stream()
          .flatMap(era -> Stream.of(era, EraCopy.original(era)))
          .collect(Collectors.toSet());
    }

    /**
     * For a backup of this very cluster. If the log has never heard of its era, then the log was
     * lost or put back since, and a delete in this log may have been meant for those chunks.
     */
    static Verdict ofOwn(Set<String> backedUp, ShowEras here) {
      Verdict verdict = of(backedUp, here);
      boolean deletedHere = here.generation() >= Erasures.FIRST_GENERATION;
      return verdict == RESTORED && deletedHere && !overlap(backedUp, here.held())
          ? DOUBTFUL
          : verdict;
    }
  }

  /** The eras are read last, so no chunk of an erased one can be sent in a later generation. */
  private record Known(Deletes stores, Optional<Generations> generations, ErasureSummary log) {
    int generation(Digest show) {
      return generations
          .map(all -> all.present(show))
          .orElse(OptionalInt.empty())
          .orElse(stores.generation(show));
    }

    /** Those whose delete is under way, or was cut short. */
    Set<String> closingEras(Digest show) {
      return generations.map(all -> all.of(show).closingEras()).orElse(Set.of());
    }
  }

  private final TraceClient client;
  private final StoreGroups groups;
  private final Backup backup;
  private final Choices choices;
  private final DeleteList backedUp;
  private final Set<Digest> shows = new HashSet<>();
  private final List<String> doubts = new ArrayList<>();

  /** By name, the chunks that are left out for a delete here, which may be somebody else's. */
  private final Map<String, Long> namesakes = new TreeMap<>();

  private final Set<String> failedStores = ConcurrentHashMap.newKeySet();

  /** Whether the backup was made in this cluster, or with its keys. */
  private final boolean own;

  private volatile Known known;
  private long erased;
  private long banned;

  private Restore(ClusterFile cluster, TraceClient client, Backup backup, Choices choices)
      throws IOException {
    this.client = client;
    this.backup = backup;
    this.choices = choices;
    groups = new StoreGroups(cluster.openTraceIds());
    backedUp = backup.deletes();
    client.beginDeleting();
    known = learn();
    own = isThisClusters() || client.authority().equals(backup.summary().authority());
  }

  /**
   * Restores the backup.
   *
   * @param progress is told how many of the backup's chunks are done
   */
  public static Outcome run(
      ClusterFile cluster, Backup backup, Choices choices, Instant now, LongConsumer progress)
      throws IOException {
    boolean tooOld =
        cluster
            .settings()
            .keepTraces()
            .filter(keep -> backup.summary().began().plus(keep).isBefore(now))
            .isPresent();
    try (TraceClient client = new TraceClient(cluster)) {
      Restore restore = new Restore(cluster, client, backup, choices);
      restore.commitDeletes();
      long chunks = backup.summary().chunks();
      return tooOld ? restore.outcome(0, chunks) : restore.outcome(restore.sendParts(progress), 0);
    } catch (UncheckedIOException e) {
      throw new IOException(
          "the restore is only partly done; run it again (" + e.getMessage() + ")", e);
    }
  }

  private Known learn() throws IOException {
    MergedRead read = client.readAll();
    Deletes stores = read.deletes();
    TraceClient.checkAnswered(read.gaps());
    return new Known(stores, client.erasures().generationsPastGate(), client.erasures().summary());
  }

  /** From then on the stores themselves refuse a deleted viewer's chunks. */
  private void commitDeletes() throws IOException {
    DeleteList logged = client.log().read();
    DeleteList all = new DeleteList().add(backedUp).add(logged);
    Set<Ban> missing = new HashSet<>(all.bans());
    missing.removeIf(known.stores::has);
    Set<Ban> news = new HashSet<>(missing);
    news.removeAll(logged.bans());
    Set<Ban> withheld = new HashSet<>(areOurViewers(news) ? Set.of() : news);
    missing.removeAll(withheld);
    TraceClient.chunksUnder(missing, client.readAll())
        .forEach(
            (viewer, chunks) -> {
              Ban ban = Ban.of(viewer.viewer(), viewer.show());
              if (isThisClusters() || !news.contains(ban)) {
                erased += chunks;
              } else {
                // In another cluster the name may have been somebody else's.
                withheld.add(ban);
                doubts.add(
                    "the backup knows '%s' as deleted, and the stores hold %d chunks under that name, which were kept. If it is the same viewer, run 'lumen traces delete'"
                        .formatted(viewer.viewer(), chunks));
              }
            });
    missing.removeAll(withheld);
    banned = news.stream().filter(missing::contains).count();
    client.log().addOrWarn(all.without(withheld));
    BanViewers.inBatches(missing, false).forEach(client.erasures()::commit);
    for (String show : all.shows()) {
      if (!known.log.of(show).erased().containsAll(all.erased(show))) {
        client.erasures().commit(new RememberErased(show, all.erased(show)));
      }
    }
    known = learn();
  }

  /**
   * A ban is final, and erases viewing records, so it waits until it is known whose the name is.
   */
  private boolean areOurViewers(Set<Ban> news) {
    if (choices.viewers().isEmpty() && !own && !news.isEmpty()) {
      doubts.add(
          "the backup may be another cluster's, so %d of its deletes of viewers were not repeated here, such as that of '%s'. Run it again with --viewers same if the names are the same people's here, or else with --viewers other"
              .formatted(
                  news.size(), news.stream().map(backedUp::viewerOf).sorted().toList().getFirst()));
    }
    return hasOurViewers();
  }

  private boolean hasOurViewers() {
    return choices.viewers().map(Viewers.SAME::equals).orElse(own);
  }

  private boolean isThisClusters() {
    return known.log.cluster().equals(backup.summary().cluster());
  }

  private boolean isBannedInBackup(Entry.Chunk chunk) {
    return Ban.covering(chunk.viewer(), chunk.show()).stream().anyMatch(backedUp.bans()::contains);
  }

  private void noteNamesakes(List<Entry.Chunk> chunks) {
    chunks.stream()
        .filter(chunk -> known.stores.refuses(chunk) && !isBannedInBackup(chunk))
        .forEach(chunk -> namesakes.merge(chunk.viewer(), 1L, Long::sum));
  }

  private long sendParts(LongConsumer progress) throws IOException {
    long done = 0;
    long saved = 0;
    for (int part = 1; part <= backup.summary().parts(); part++) {
      List<Entry.Chunk> chunks = backup.chunks(part);
      for (Entry.Chunk chunk : chunks) {
        if (shows.add(chunk.show())) {
          announce(chunk.show());
        }
      }
      saved +=
          sendChunks(
              chunks,
              backup.isLeftOut(part)
                  ? TraceServer.RESTORE_LEFT_OUT_PATH
                  : TraceServer.RESTORE_PATH);
      if (!hasOurViewers()) {
        noteNamesakes(chunks);
      }
      done += chunks.size();
      if (done > 0) {
        progress.accept(done);
      }
    }
    return saved;
  }

  /** So that the show's next delete erases the backup's eras too, and a later backup can object. */
  private void announce(Digest show) {
    String id = show.toString();
    // An unnamed era that is in doubt stays so, and to hold it would block the show.
    Set<String> eras =
        backup.erasOf(id, backedUp).stream()
            .filter(era -> !OldDeletes.mayBeErased(era, known.log.of(id).erased()))
            .filter(era -> !known.log.of(id).erased().contains(era))
            .map(era -> isThisClusters() ? era : EraCopy.of(era))
            .collect(Collectors.toSet());
    if (verdict(show, known) == Verdict.RESTORED && !known.log.of(id).held().containsAll(eras)) {
      client.erasures().commit(new RestoreEras(id, eras));
    }
    // An erased era cannot be held again, so its chunks return under a new name.
    if (choices.despiteDelete().contains(show)) {
      client.erasures().commit(new RestoreEras(id, Set.of(UUID.randomUUID().toString())));
    }
  }

  private Verdict verdict(Digest show, Known now) {
    if (choices.despiteDelete().contains(show)) {
      return Verdict.RESTORED;
    }
    String id = show.toString();
    Set<String> eras = backup.erasOf(id, backedUp);
    Verdict verdict = own ? Verdict.ofOwn(eras, now.log.of(id)) : Verdict.of(eras, now.log.of(id));
    // Its log had lost a delete, so chunks from after it carry the name of the era before.
    boolean contradictsItself = !Collections.disjoint(eras, backedUp.erased(id));
    boolean isBeingDeleted =
        verdict == Verdict.RESTORED && Verdict.overlap(eras, now.closingEras(show));
    return isBeingDeleted || (verdict == Verdict.DELETED && contradictsItself)
        ? Verdict.DOUBTFUL
        : verdict;
  }

  private Outcome outcome(long saved, long expired) {
    Set<Digest> deleted = new HashSet<>();
    // A backup that knows a show's delete may have no chunk of it.
    Set<Digest> named = new HashSet<>(shows);
    backedUp.shows().forEach(id -> named.add(Digest.parse(id)));
    for (Digest show : named) {
      Verdict verdict = verdict(show, known);
      if (verdict == Verdict.BLOCKED) {
        doubts.add(
            "show %s was left out, since the stores may hold traces of it that are known as deleted, as from an earlier backup. Run 'lumen traces delete' with --show %s, unless you want to keep them, and restore again with --despite-delete %s"
                .formatted(show, show, show));
      } else if (verdict == Verdict.DOUBTFUL && shows.contains(show)) {
        doubts.add(
            "show %s was left out. Its traces were deleted, but perhaps before the backup, in another cluster, or by a delete that has not finished. To restore it, add --despite-delete %s"
                .formatted(show, show));
      } else if (verdict == Verdict.DELETED && shows.contains(show)) {
        deleted.add(show);
      }
    }
    namesakes.forEach(
        (viewer, chunks) ->
            doubts.add(
                "%d chunks of '%s' were left out, since that name was deleted here, and the stores refuse it. If it is the same viewer, add --viewers same. If not, keep the backup"
                    .formatted(chunks, viewer)));
    return new Outcome(
        saved,
        backup.summary().chunks() - saved - expired,
        expired,
        deleted,
        erased,
        banned,
        doubts);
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
    Map<Digest, Verdict> verdicts = new HashMap<>();
    return chunks.stream()
        .filter(
            chunk ->
                verdicts.computeIfAbsent(chunk.show(), show -> verdict(show, now))
                    == Verdict.RESTORED)
        .filter(chunk -> !isBannedInBackup(chunk))
        .map(chunk -> chunk.inGeneration(now.generation(chunk.show())))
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
