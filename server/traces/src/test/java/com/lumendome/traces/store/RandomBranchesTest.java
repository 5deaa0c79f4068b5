package com.lumendome.traces.store;

import static com.lumendome.control.replica.LogWorld.ALL;
import static com.lumendome.control.replica.LogWorld.MEMBERS;
import static com.lumendome.traces.store.BranchingCluster.STORES;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.replica.LogWorld;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.ErasureChange;
import com.lumendome.state.erasures.ErasureChange.EraseGenerations;
import com.lumendome.state.erasures.ErasureLog;
import com.lumendome.state.erasures.Generations;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.operator.ShowErasure;
import com.lumendome.traces.store.BranchingCluster.Folders;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Viewers upload while shows are deleted, folders are put back and the log is rebuilt, from any
 * copy. Two rules must hold:
 *
 * <ol>
 *   <li>A saved chunk is gone only if its copies were restored away, or if an erasure of its show
 *       was proposed by a delete that had not returned when its upload began.
 *   <li>A chunk that was saved before a delete began is in no export after that has succeeded,
 *       unless a restore has lost the delete.
 * </ol>
 */
class RandomBranchesTest {
  private static final List<Digest> SHOWS = List.of(Chunks.SHOW, Chunks.OTHER_SHOW);

  /** Each has a viewer of its own. */
  private static final class Uploaded {
    final Entry.Chunk chunk;
    long lastBeganUs;
    boolean saved;

    /** Its saved copies that no restore has taken, with the start of each one's upload. */
    final Map<Entry.Chunk, Long> copies = new HashMap<>();

    Uploaded(Entry.Chunk chunk) {
      this.chunk = chunk;
    }
  }

  private static final class Deletion {
    final Digest show;
    final long beganUs;
    final List<Uploaded> covered;

    /** The stores' disks when it began. */
    final List<Ledger> disks;

    Set<Integer> named = Set.of();
    long returnedUs = Long.MAX_VALUE;
    boolean proposed;
    @Nullable EntryName committedBy;
    boolean succeeded;

    Deletion(Digest show, long beganUs, List<Uploaded> covered, List<Ledger> disks) {
      this.show = show;
      this.beganUs = beganUs;
      this.covered = covered;
      this.disks = disks;
    }
  }

  private final List<Uploaded> uploads = new ArrayList<>();
  private final List<Deletion> deletions = new ArrayList<>();
  private final List<Folders> backups = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private BranchingCluster cluster;
  private Group group;
  private Random random;

  static LongStream seeds() {
    long first = Long.getLong("traces.seed", 0);
    return LongStream.range(first, first + Long.getLong("traces.schedules", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aDeleteTakesAllThatWasSavedBeforeItAndNothingAfter(long seed) throws IOException {
    LogWorld world = seed % 4 == 0 ? LogWorld.beginIn(Format.OF_0_7, seed) : LogWorld.founded(seed);
    cluster = new BranchingCluster(world, seed);
    group = cluster.group;
    random = group.random;
    watch();
    world.finish(FormatGate.pass(world.log("r1"))).orThrow();
    group.run(0.5);
    backups.add(cluster.copyFolders());
    for (int step = 0; step < 14; step++) {
      switch (random.nextInt(8)) {
        case 0, 1 -> delete(any(SHOWS));
        case 2 -> {
          story.add("backup " + backups.size());
          backups.add(cluster.copyFolders());
        }
        case 3 -> mend();
        default -> fault();
      }
      watch();
      if (random.nextInt(3) == 0) {
        checkExport();
      }
    }
    mend();
    assertThat(cluster.works()).as("%s: the cluster works: %s", story, world).isTrue();
    group.run(4);
    assertThat(checkExport()).as("%s: the last export is whole", story).isTrue();
    assertThat(uploads).anyMatch(it -> it.saved);
  }

  private void watch() {
    for (int i = 0; i < 4; i++) {
      boolean again = !uploads.isEmpty() && random.nextInt(6) == 0;
      if (!again) {
        uploads.add(new Uploaded(Chunks.of(any(SHOWS), "v" + uploads.size(), 0, 0)));
      }
      Uploaded upload = again ? any(uploads) : uploads.getLast();
      long beganUs = group.nowUs;
      upload.lastBeganUs = beganUs;
      Entry.Chunk copy =
          upload.chunk.inGeneration(
              group.relay.generation(upload.chunk.show(), upload.chunk.viewer()));
      group
          .upload(upload.chunk)
          .thenAccept(
              result -> {
                if (result == UploadResult.SAVED) {
                  upload.saved = true;
                  upload.copies.merge(copy, beganUs, Math::max);
                }
              });
      group.run(0.005 * (1 + random.nextInt(30)));
    }
  }

  private void fault() {
    String store = any(STORES);
    List<String> others = STORES.stream().filter(it -> !it.equals(store)).toList();
    int backup = random.nextInt(backups.size());
    switch (random.nextInt(9)) {
      case 0 -> restore(backup, ALL);
      case 1 -> restore(backup, List.of(store));
      case 2 -> restore(backup, MEMBERS);
      case 3 -> {
        story.add("stop " + store);
        cluster.cutPower(List.of(store));
        restore(backup, ALL.stream().filter(it -> !it.equals(store)).toList());
      }
      case 4 -> {
        story.add("power cut");
        cluster.cutPower(ALL);
        cluster.start(ALL);
        cluster.within(3, cluster::works);
      }
      case 5 -> {
        story.add("rebuild from " + store);
        cluster.rebuild(store);
      }
      case 6 -> cutFromLog(List.of(store));
      case 7 -> cutFromLog(others);
      default -> {
        story.add("separate " + store);
        others.forEach(peer -> group.cut.addAll(List.of(peer + ">" + store, store + ">" + peer)));
      }
    }
  }

  /** The site may be with them. */
  private void cutFromLog(List<String> stores) {
    story.add("cut " + stores + " from the log");
    List<String> rest = ALL.stream().filter(it -> !stores.contains(it)).toList();
    stores.forEach(store -> cluster.world.separate(store, rest));
    if (random.nextBoolean() && cluster.world.isUp(stores.getFirst())) {
      group.relay.follow(cluster.world.log(stores.getFirst()));
    }
  }

  /** A site that is not told of it keeps its old copy of the log. */
  private void restore(int backup, List<String> nodes) {
    story.add("restore " + nodes + " to " + backup);
    cluster.cutPower(nodes);
    // An answer that is on its way counts as given before the restore.
    group.run(0.05);
    List<Ledger> before = ledgers();
    assertThat(uploads.stream().flatMap(this::owed))
        .as("%s: saved, and not deleted since", story)
        .allMatch(copy -> holders(before, copy) > 0);
    cluster.putBack(backups.get(backup), nodes);
    List<Ledger> left = ledgers();
    uploads.forEach(it -> it.copies.keySet().removeIf(copy -> holders(left, copy) == 0));
    cluster.start(nodes);
    if (!cluster.within(2, cluster::works) && nodes.contains("r1")) {
      cluster.rebuild(random.nextBoolean() ? "r1" : null);
    }
    if (random.nextInt(4) > 0) {
      group.relay.follow(cluster.world.log("r1"));
    }
  }

  private void mend() {
    story.add("mend");
    cluster.world.heal();
    group.cut.clear();
    cluster.start(ALL);
    for (int tries = 0; tries < 4 && !cluster.within(6, cluster::works); tries++) {
      cluster.rebuild(null);
    }
    group.relay.follow(cluster.world.log("r1"));
  }

  private void delete(Digest show) {
    Deletion deletion =
        new Deletion(
            show,
            group.nowUs,
            uploads.stream().filter(it -> it.saved && it.chunk.show().equals(show)).toList(),
            ledgers());
    deletions.add(deletion);
    story.add("delete " + SHOWS.indexOf(show));
    try {
      new ShowErasure(troubledLog(deletion), cluster, random).decide(show, 0);
      EntryName position = cluster.position();
      cluster.two(store -> store.hasErasedThrough(position));
      deletion.succeeded = true;
    } catch (IOException | LogUnavailableException | BadInputException e) {
      story.add("which fails");
    }
    deletion.returnedUs = group.nowUs;
    group.run(0.005);
  }

  /** Viewers upload between the delete's steps, and faults come there too. */
  private ErasureLog troubledLog(Deletion deletion) {
    return new ErasureLog() {
      @Override
      public Generations generations() throws IOException {
        return cluster.generations();
      }

      @Override
      public EntryName position() throws IOException {
        return cluster.position();
      }

      @Override
      public void commit(ErasureChange change) {
        if (random.nextInt(4) == 0) {
          fault();
        }
        watch();
        deletion.proposed |= change instanceof EraseGenerations;
        cluster.commit(change);
        if (change instanceof EraseGenerations erasure) {
          deletion.named = erasure.generations();
          cluster.within(5, cluster.world.log("r1").read()::isDone);
          deletion.committedBy = cluster.world.log("r1").lastEntry();
        }
      }
    };
  }

  /** Says whether the export is whole. */
  private boolean checkExport() {
    ControlLog log;
    List<Uploaded> before;
    try {
      log = cluster.read();
      before = uploads.stream().filter(it -> it.saved).toList();
      EntryName position = log.lastEntry();
      cluster.two(
          store -> store.hasErasedThrough(position) && store.read(null, 1, false).isPresent());
    } catch (IOException e) {
      return false;
    }
    List<String> stores = new ArrayList<>(STORES);
    Collections.shuffle(stores, random);
    List<Entry.Chunk> exported = new ArrayList<>();
    if (!group.export(List.of(stores), log.lastEntry(), exported::add).isEmpty()) {
      return false;
    }
    List<String> viewers = exported.stream().map(Entry::viewer).toList();
    assertThat(viewers).as("%s", story).doesNotHaveDuplicates();
    Set<String> kept = new HashSet<>(viewers);
    // Until the stores have met again, what a restore has left on one may be in no export.
    copies()
        .forEach(
            (viewer, count) -> {
              if (count == 1 && !cluster.works()) {
                kept.add(viewer);
              }
            });
    assertThat(before).allSatisfy(it -> checkKept(it, kept));
    deletions.forEach(deletion -> checkGone(deletion, log, exported));
    return true;
  }

  private void checkKept(Uploaded upload, Set<String> viewers) {
    if (owed(upload).findAny().isPresent()) {
      assertThat(viewers)
          .as("%s: saved, and not deleted since", story)
          .contains(upload.chunk.viewer());
    }
  }

  /** Its copies that no delete may have taken. */
  private Stream<Entry.Chunk> owed(Uploaded upload) {
    return upload.copies.entrySet().stream()
        .filter(
            copy ->
                deletions.stream()
                    .noneMatch(
                        it ->
                            it.proposed
                                && it.show.equals(upload.chunk.show())
                                && copy.getValue() <= it.returnedUs))
        .map(Map.Entry::getKey);
  }

  /**
   * A chunk that a restore had already taken may return from a lost branch, in a generation that
   * the delete could not name. If the log has been rebuilt since the delete, it is kept: that is
   * the known bug of {@link LostBranchTest}.
   */
  private void checkGone(Deletion deletion, ControlLog log, List<Entry.Chunk> exported) {
    EntryName entry = deletion.committedBy;
    if (!deletion.succeeded || entry == null || log.ancestry().sharedUpTo(entry) < entry.index()) {
      return;
    }
    boolean rebuiltSince =
        log.index() / LogPosition.GENERATION > entry.index() / LogPosition.GENERATION;
    Set<String> gone =
        deletion.covered.stream()
            .filter(it -> it.lastBeganUs < deletion.beganUs)
            .map(it -> it.chunk.viewer())
            .collect(Collectors.toSet());
    Predicate<Entry.Chunk> excused =
        it ->
            rebuiltSince
                && !deletion.named.contains(it.generation())
                && holders(deletion.disks, it) < 2;
    assertThat(exported.stream().filter(excused.negate()).map(Entry::viewer))
        .as("%s: deleted, and exported", story)
        .noneMatch(gone::contains);
  }

  /** By viewer, on how many disks its chunk is. */
  private Map<String, Long> copies() {
    return STORES.stream()
        .flatMap(store -> chunksAt(store).map(Entry::viewer).distinct())
        .collect(Collectors.groupingBy(viewer -> viewer, Collectors.counting()));
  }

  private List<Ledger> ledgers() {
    return STORES.stream().map(it -> new Ledger(group.disks.get(it).backup(), 0, "")).toList();
  }

  /** A listing would not do, since it gives only one of a chunk's copies. */
  private static long holders(List<Ledger> disks, Entry.Chunk copy) {
    return disks.stream().filter(it -> it.holds(copy)).count();
  }

  private Stream<Entry.Chunk> chunksAt(String store) {
    return Ledger.chunksIn(group.disks.get(store).backup()).stream();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
