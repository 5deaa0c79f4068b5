package com.lumendome.edge.cache.machine.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.TestShow;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.port.ModelDisk;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Waiter;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the disks keep, in virtual time. Every segment has the same tiles. */
class DiskTierTest {
  private static final TestShow TILES = new TestShow(1, 1);
  private static final SegmentIndex INDEX = TILES.indexes.getFirst();
  private static final long STRETCH_BYTES =
      32L * (Pieces.ALL.bytes(INDEX) + SegmentIndex.FLAT_BYTES);

  /** A disk whose work is done when time passes, unless it hangs. */
  private static final class Drive {
    final ModelDisk files = new ModelDisk(_ -> new Answer.Head(INDEX, null, null));
    final Queue<Runnable> work = new ArrayDeque<>();
    boolean hangs;
  }

  private final Set<String> failing = new TreeSet<>();
  private final List<Drive> drives = new ArrayList<>(List.of(new Drive()));
  private CacheTime time = new CacheTime(0);
  private double linkBytesPerSecond = 1.25e9;
  private long nowMs;

  @Test
  void viewersWriteNoFasterThanADiskCanBearAndTheBaseLayerLast() {
    DiskTier tier = start(1L << 40);
    Catalog show = show("cold", 1);
    BiPredicate<Pieces, Integer> takes =
        (which, megabytes) -> {
          Payload megabyte = new Bytes(ByteBuffer.allocate(1_000_000));
          List<Payload> pieces = Collections.nCopies(megabytes, megabyte);
          pass(tier, 25);
          return tier.offer(show, where(show, 0, which), pieces, Waiter.nobody());
        };

    long tiles = IntStream.range(0, 400).filter(_ -> takes.test(new Pieces(1), 20)).count();

    assertThat(tiles * 20e6 / DiskTier.OFFERED_BYTES_PER_SECOND).isBetween(11.5, 12.5);
    assertThat(takes.test(Pieces.BASE_LAYER, 20)).isTrue();
    assertThat(takes.test(Pieces.BASE_LAYER, 20)).isTrue();
    assertThat(tier.takesBackfill()).isFalse();
  }

  @Test
  void aScanDisplacesNothingPopular() {
    DiskTier tier = start(4 * STRETCH_BYTES);
    Catalog popular = show("popular", 32);
    IntStream.range(0, 3).forEach(_ -> play(tier, popular));

    play(tier, show("scanned", 640));

    assertThat(whole(tier, popular)).isEqualTo(32);
    assertThat(drives.getFirst().files.bytes()).isBetween(2 * STRETCH_BYTES, 4 * STRETCH_BYTES);
  }

  @Test
  void aFullDiskWritesANewShowOnlyOnceItIsMorePopular() {
    DiskTier tier = start(STRETCH_BYTES * 21 / 10);
    Catalog old = show("old", 64);
    Catalog fresh = show("fresh", 1);
    IntStream.range(0, 3).forEach(_ -> play(tier, old));

    play(tier, fresh);
    assertThat(whole(tier, fresh)).isZero();

    IntStream.range(0, 4 * 32).forEach(_ -> play(tier, fresh));
    assertThat(whole(tier, fresh)).isOne();
  }

  @Test
  void popularityOutlastsACrash() {
    DiskTier tier = start(STRETCH_BYTES * 5 / 2);
    Catalog popular = warm(tier, show("popular", 32));
    Catalog idle = warm(tier, show("idle", 32));
    play(tier, popular);
    pass(tier, DiskWriter.SAVE_EVERY_MS);

    tier = start(STRETCH_BYTES * 5 / 2);
    Catalog third = warm(tier, show("third", 32));

    assertThat(List.of(whole(tier, popular), whole(tier, idle), whole(tier, third)))
        .containsExactly(32, 0, 32);
  }

  @Test
  void warmingDisplacesWhatIsPopularAndPlacingDoesNot() {
    DiskTier tier = start(STRETCH_BYTES * 19 / 10);
    Catalog popular = show("popular", 32);
    IntStream.range(0, 20).forEach(_ -> play(tier, popular));

    Catalog placed = show("placed", 32);
    for (int segment = 0; segment < 32; segment++, pass(tier, 25)) {
      tier.place(placed, where(placed, segment, Pieces.ALL), pieces(Pieces.ALL), Waiter.nobody());
    }
    assertThat(whole(tier, popular)).isEqualTo(32);

    assertThat(whole(tier, warm(tier, show("warmed", 32)))).isEqualTo(32);
    assertThat(whole(tier, popular)).isZero();
  }

  @Test
  void aWarmingKeepsItsPlaceThoughItsTilesAreAlsoOfferedAsTheyCome() {
    // As small as the tiles, or their extents would all count as the least size.
    linkBytesPerSecond /= 100;
    // The disk becomes full in the middle of a segment.
    DiskTier tier = start(STRETCH_BYTES * 5 / 2 + STRETCH_BYTES / 64);
    warm(tier, show("earlier", 64));

    Catalog show = show("warmed", 32);
    for (int segment = 0; segment < 32; segment++, pass(tier, 25)) {
      offer(tier, show, segment, Pieces.between(1, Pieces.IN_SEGMENT - 1));
      tier.complete(show, where(show, segment, Pieces.ALL), pieces(Pieces.ALL), Waiter.nobody());
    }

    assertThat(whole(tier, show)).isEqualTo(32);
  }

  @Test
  void tenTerabytesAreKnownAfterOneReadAndWhatTheIndexLacksIsFoundLater() {
    Drive drive = drives.getFirst();
    IntStream.range(0, 78).forEach(i -> drive.files.warm(show("show " + i, 7_200)));
    DiskTier tier = start(Long.MAX_VALUE / 2);
    play(tier, show("played", 1));
    pass(tier, DiskWriter.SAVE_EVERY_MS);
    Catalog unsaved = warm(tier, show("unsaved", 3));

    drive.hangs = true;
    tier = start(Long.MAX_VALUE / 2);
    drive.work.remove().run();

    assertThat(tier.showBytes().values().stream().mapToLong(it -> it).sum())
        .isGreaterThan(10_000_000_000_000L);
    assertThat(whole(tier, show("show 77", 7_200))).isEqualTo(7_200);
    assertThat(tier.mayHold(new Wanted.Head(unsaved.manifest().id(), 0))).isTrue();
    drive.hangs = false;
    pass(tier, 25);
    assertThat(whole(tier, unsaved)).isEqualTo(3);
  }

  @Test
  void warmingAndEvictingLookAtNoOtherShow() {
    DiskTier tier = start(3 * STRETCH_BYTES);
    Catalog unseen = show("put there behind its back", 1);
    drives.getFirst().files.warm(unseen);

    Catalog first = warm(tier, show("first", 64));
    StoredSegment evicted = tier.stored(first.manifest().id(), 0);
    Catalog second = warm(tier, show("second", 64));
    evicted.read(INDEX, new Pieces(5), new ByteBuffer[0], _ -> {});
    tier.recheck(List.of(second.manifest().id()), () -> {});
    pass(tier, 5_000);

    assertThat(whole(tier, first)).isLessThan(64);
    assertThat(tier.showBytes()).doesNotContainKey(unseen.manifest().id());
    assertThat(drives.getFirst().files.piecesOf(new SegmentKey(unseen.manifest().id(), 0)).get(1))
        .isTrue();
  }

  @Test
  void aShowsOwnFilesFollowItsSegmentsOntoAnEmptiedDisk() {
    DiskTier tier = start(3 * STRETCH_BYTES);
    Catalog show = warm(tier, show("show", 3));
    long bytes = drives.getFirst().files.bytes();
    drives.getFirst().files.empty();

    warm(tier, show);

    assertThat(drives.getFirst().files.bytes()).isEqualTo(bytes);
  }

  @Test
  void writesThatFailTogetherMakeRoomOnce() {
    DiskTier tier = start(100 * STRETCH_BYTES);
    Catalog held = warm(tier, show("held", 320));
    drives.getFirst().files.setRoom(drives.getFirst().files.bytes());

    Catalog next = show("next", 20);
    for (int segment = 0; segment < 20; segment++) {
      offer(tier, next, segment, Pieces.BASE_LAYER);
    }
    pass(tier, 25);

    assertThat(whole(tier, held)).isEqualTo(320 - 32);
  }

  @Test
  void aBaseLayerAloneAddsNothingToTheSharpShare() {
    DiskTier tier = start(100 * STRETCH_BYTES);
    Catalog show = show("two stretches", 2 * 32);
    for (int segment = 0; segment < 2 * 32; segment++, pass(tier, 25)) {
      offer(tier, show, segment, Pieces.BASE_LAYER);
    }
    pass(tier, 1_000);
    assertThat(tier.heldShares()).containsEntry(show.manifest().id(), 1.0);
    assertThat(tier.sharpShares()).isEmpty();

    for (int segment = 0; segment < 32; segment++, pass(tier, 25)) {
      offer(tier, show, segment, Pieces.ALL);
    }
    pass(tier, 1_000);

    assertThat(tier.sharpShares()).containsEntry(show.manifest().id(), 0.5);
  }

  @Test
  void disksShareAShowEvenly() {
    drives.addAll(List.of(new Drive(), new Drive()));
    DiskTier tier = start(100 * STRETCH_BYTES);

    Catalog show = warm(tier, show("long", 6 * 32));
    pass(tier, 1_000);

    assertThat(drives).allMatch(drive -> drive.files.bytes() / STRETCH_BYTES == 2);
    assertThat(tier.heldShares()).containsEntry(show.manifest().id(), 1.0);
  }

  @Test
  void aHungDiskIsNamedAndTheOtherTakesItsWork() {
    drives.add(new Drive());
    DiskTier tier = start(100 * STRETCH_BYTES);
    Catalog show = warm(tier, show("show", 64));
    List<StoredSegment> stored =
        List.of(tier.stored(show.manifest().id(), 0), tier.stored(show.manifest().id(), 32));
    List<Boolean> outcomes = new ArrayList<>();

    drives.getLast().hangs = true;
    stored.forEach(it -> it.read(INDEX, new Pieces(5), new ByteBuffer[0], outcomes::add));
    pass(tier, 4_000);

    assertThat(outcomes).containsExactly(true);
    assertThat(stored).filteredOn(StoredSegment::isSlow).hasSize(1);
    assertThat(failing).containsExactly("reading cache disk 2");
    assertThat(whole(tier, warm(tier, show("next", 64)))).isEqualTo(64);
  }

  @Test
  void aDiskThatHangsFailsItsWritesAndTheOtherTakesThem() {
    drives.add(new Drive());
    DiskTier tier = start(100 * STRETCH_BYTES);
    Catalog show = show("show", 64);
    List<Integer> failed = new ArrayList<>();

    drives.getLast().hangs = true;
    for (int segment : List.of(0, 32)) {
      Waiter<Long> waiter = new Waiter<>(_ -> {}, _ -> failed.add(segment));
      tier.complete(show, where(show, segment, Pieces.ALL), pieces(Pieces.ALL), waiter);
    }
    pass(tier, 2_100);

    assertThat(failed).hasSize(1);
    assertThat(whole(tier, warm(tier, show))).isEqualTo(64);
  }

  @Test
  void aLookAtTheDisksEndsThoughOneHangs() {
    drives.add(new Drive());
    DiskTier tier = start(100 * STRETCH_BYTES);
    AtomicInteger ends = new AtomicInteger();

    drives.getLast().hangs = true;
    tier.recheck(List.of(TILES.id), ends::incrementAndGet);
    pass(tier, 3_100);
    assertThat(ends).hasValue(1);

    drives.getLast().hangs = false;
    pass(tier, 25);
    assertThat(ends).hasValue(1);
  }

  @Test
  void disksThatHangTogetherShareOneBoundOnTheirQueues() {
    IntStream.range(1, 32).forEach(_ -> drives.add(new Drive()));
    DiskTier tier = start(1L << 40);
    Catalog show = show("cold", 32 * 32);
    List<Payload> megabyte = List.of(new Bytes(ByteBuffer.allocate(1 << 20)));

    drives.forEach(drive -> drive.hangs = true);
    long queuedMb =
        IntStream.range(0, 32 * 32)
            .mapToObj(segment -> where(show, segment, Pieces.BASE_LAYER))
            .filter(where -> tier.offer(show, where, megabyte, Waiter.nobody()))
            .count();

    assertThat(queuedMb).isBetween(120L, 128L);
  }

  @Test
  void aPinnedShowOutstaysWhatIsPopularOrPlacedUntilItLosesItsPin() {
    DiskTier tier = start(STRETCH_BYTES * 5 / 2);
    Catalog pinned = show("pinned", 32);
    pin(tier, pinned);
    warm(tier, pinned);

    IntStream.range(0, 3).forEach(_ -> play(tier, show("popular", 32)));
    warm(tier, show("next", 32));
    play(tier, show("scanned", 640));
    assertThat(whole(tier, pinned)).isEqualTo(32);

    pin(tier);
    warm(tier, show("last", 96));
    assertThat(whole(tier, pinned)).isZero();
  }

  @Test
  void pinnedShowsKeepTheirViewingsThroughARestart() {
    DiskTier tier = start(100 * STRETCH_BYTES);
    Catalog watched = show("watched", 32);
    Catalog idle = show("idle", 32);
    pin(tier, watched, idle);
    warm(tier, watched);
    warm(tier, idle);
    assertThat(tier.worthMs(watched.manifest().id()))
        .isLessThan(tier.worthMs(idle.manifest().id()));

    play(tier, watched);
    tier = start(100 * STRETCH_BYTES);
    pin(tier, watched, idle);

    assertThat(tier.worthMs(watched.manifest().id()))
        .isGreaterThan(tier.worthMs(idle.manifest().id()));
  }

  @Test
  void aPinnedShowGoesToTheDiskThatHasRoom() {
    drives.add(new Drive());
    DiskTier tier = start(STRETCH_BYTES * 33 / 10);
    Catalog show = show("three stretches", 96);
    pin(tier, show);

    assertThat(whole(tier, warm(tier, show))).isEqualTo(96);
    assertThat(drives).allMatch(drive -> drive.files.bytes() <= STRETCH_BYTES * 33 / 20);
  }

  @Test
  void onAFullDiskAShowThatReplacesAnotherDoesNotEvictItself() {
    DiskTier tier = start(100 * STRETCH_BYTES);
    Catalog old = warm(tier, show("old", 64));
    Catalog next = show("next", 2);
    tier.pin(
        List.of(new Pin(next.manifest().id(), true), new Pin(old.manifest().id(), false)),
        _ -> true);
    drives.getFirst().files.setRoom(drives.getFirst().files.bytes() + STRETCH_BYTES / 24);
    List<Integer> confirmed = new ArrayList<>();

    // A warming's tiles are offered as they come, before their segment is complete.
    offer(tier, next, 0, Pieces.between(1, Pieces.IN_SEGMENT - 1));
    pass(tier, 25);
    offer(tier, next, 1, Pieces.ALL);
    tier.complete(
        next,
        where(next, 0, Pieces.BASE_LAYER),
        pieces(Pieces.BASE_LAYER),
        Waiter.ifDone(_ -> confirmed.add(0)));
    pass(tier, 25);

    assertThat(confirmed).containsExactly(0);
    assertThat(whole(tier, next)).isOne();
    assertThat(whole(tier, old)).isEqualTo(32);
  }

  @Test
  void aPinnedShowIsMissedOnADiskThatIsEmptiedOrHangs() {
    drives.add(new Drive());
    DiskTier tier = start(100 * STRETCH_BYTES);
    Catalog show = warm(tier, show("show", 64));
    pin(tier, show);

    drives.getFirst().files.empty();
    drives.getLast().hangs = true;
    pass(tier, 31_000);
    assertThat(whole(tier, show)).isEqualTo(32);

    pass(tier, 31_000);
    assertThat(whole(tier, show)).isZero();
    assertThat(whole(tier, warm(tier, show))).isEqualTo(64);
  }

  private static void pin(DiskTier tier, Catalog... shows) {
    tier.pin(
        Arrays.stream(shows).map(it -> new Pin(it.manifest().id(), false)).toList(), _ -> true);
  }

  /** As after a crash: what the disks had queued is lost. */
  private DiskTier start(long diskBytes) {
    drives.forEach(drive -> drive.work.clear());
    time = new CacheTime(nowMs * 1_000);
    HealthPort health =
        new HealthPort() {
          @Override
          public void fails(String part, String why) {
            failing.add(part);
          }
        };
    List<DiskPort> disks =
        drives.stream().map(it -> it.files.open((_, done) -> it.work.add(done), _ -> {})).toList();
    DiskTier tier =
        new DiskTier(
            new CacheLimits(0, 0, diskBytes, 2_000, linkBytesPerSecond),
            disks,
            new DiskTier.Tools(time, Runnable::run, health, new SimpleMeterRegistry()),
            () -> 0);
    pass(tier, 25);
    return tier;
  }

  private void pass(DiskTier tier, long ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; tier.tick()) {
      nowMs += 25;
      time.set(nowMs * 1_000);
      time.tick();
      for (Drive drive : drives) {
        while (!drive.hangs && !drive.work.isEmpty()) {
          drive.work.remove().run();
        }
      }
    }
  }

  private void play(DiskTier tier, Catalog show) {
    for (int segment = 0; segment < show.manifest().segments(); segment++, pass(tier, 1_000)) {
      tier.played(show.manifest().id(), segment);
      if (!tier.stored(show.manifest().id(), segment).isWhole()) {
        offer(tier, show, segment, Pieces.BASE_LAYER);
        offer(tier, show, segment, Pieces.between(1, Pieces.IN_SEGMENT - 1));
      }
    }
    pass(tier, 60_000 * (show.manifest().segments() / 32L));
  }

  private Catalog warm(DiskTier tier, Catalog show) {
    for (int segment = 0; segment < show.manifest().segments(); segment++, pass(tier, 25)) {
      tier.complete(show, where(show, segment, Pieces.ALL), pieces(Pieces.ALL), Waiter.nobody());
    }
    return show;
  }

  private static void offer(DiskTier tier, Catalog show, int segment, Pieces which) {
    tier.offer(show, where(show, segment, which), pieces(which), Waiter.nobody());
  }

  private static int whole(DiskTier tier, Catalog show) {
    return tier.wholeOf(show.manifest().id()).cardinality();
  }

  private static Catalog show(String title, int segments) {
    return Catalog.of(title, 1, Collections.nCopies(segments, INDEX.digest()));
  }

  private static Wanted.Tiles where(Catalog show, int segment, Pieces which) {
    return new Wanted.Tiles(show.manifest().id(), segment, INDEX, which);
  }

  private static List<Payload> pieces(Pieces which) {
    return Arrays.stream(which.numbers()).mapToObj(piece -> TILES.piece(0, piece)).toList();
  }
}
