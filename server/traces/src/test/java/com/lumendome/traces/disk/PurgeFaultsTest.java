package com.lumendome.traces.disk;

import static com.lumendome.traces.Chunks.OTHER_SHOW;
import static com.lumendome.traces.Chunks.SHOW;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Chunk;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ExpiryVote;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.ShowDelete;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Uploads, deletes and expiries amid purges, on new disks and on those of earlier versions. */
class PurgeFaultsTest {
  private static final List<Digest> SHOWS = List.of(SHOW, OTHER_SHOW);
  private static final int WINDOWS = 20;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("traces.schedules", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aFaultAtAnyWriteLosesNothingAndLeavesNothing(long seed) {
    int writes = new Story(seed, -1).play();
    for (int write = 0; write < writes; write++) {
      new Story(seed, write).play();
    }
  }

  private static final class Story {
    private final SplittableRandom random;
    private final LingeringStorage disk;
    private final int failingWrite;
    private final Map<Position, Chunk> saved = new LinkedHashMap<>();
    private final Deletes deletes = new Deletes();
    private Ledger ledger;
    private Purge purge;
    private long nowUs;

    Story(long seed, int failingWrite) {
      this.failingWrite = failingWrite;
      random = new SplittableRandom(seed);
      disk = new LingeringStorage(new SplittableRandom(seed + failingWrite));
      for (int i = 0; i < 16 * (seed % 2); i++) {
        Chunk chunk = nextChunk();
        saved.put(LooseDisk.add(disk, 1, chunk), chunk);
      }
      disk.sync();
      disk.writes = 0;
      disk.failingWrite = failingWrite;
      ledger = new Ledger(disk, 9, "");
      purge = new Purge(ledger, disk);
    }

    /** Returns how many writes it took. */
    int play() {
      for (int step = 0; step < 60; step++) {
        act();
        for (int ticks = random.nextInt(3); ticks > 0; ticks--) {
          tick();
        }
      }
      for (int ticks = 0; ledger.unpurgedDeletes() > 0; ticks++) {
        assertThat(ticks).isLessThan(100);
        tick();
      }
      judge();
      return disk.writes;
    }

    private void act() {
      Digest show = SHOWS.get(random.nextInt(2));
      long stream = random.nextInt(1, 3);
      switch (random.nextInt(30)) {
        case 0 -> delete(new Tombstone(Tombstone.EVERY_SHOW, "v" + random.nextInt(5)));
        case 1 -> delete(new Tombstone(show, "v" + random.nextInt(5)));
        case 2 -> delete(new ShowDelete(show, deletes.generation(show) + 1).tombstone());
        case 3, 4 -> {
          long through = random.nextLong(ledger.head(stream) + 1);
          delete(new ExpiryVote("a", stream, through).tombstone());
          delete(new ExpiryVote("b", stream, through).tombstone());
        }
        default -> {
          Chunk chunk = nextChunk();
          Position position = new Position(stream, ledger.head(stream) + 1);
          if (deletes.eraserOf(chunk) == null) {
            untilSynced(() -> ledger.copy(position, chunk));
            saved.put(position, chunk);
          }
        }
      }
    }

    private void delete(Tombstone tombstone) {
      untilSynced(() -> ledger.add(tombstone));
      deletes.learn(tombstone);
    }

    private void tick() {
      nowUs += 30_000_000;
      disk.endRewrite();
      untilSynced(() -> purge.tick(nowUs));
    }

    /** The store either starts anew, or goes on as after a full disk. */
    private void untilSynced(Runnable work) {
      try {
        work.run();
        ledger.sync();
      } catch (Storage.WriteFailedException e) {
        if (failingWrite / 2 % 2 == 0) {
          ledger = new Ledger(disk, 10, "");
          purge = new Purge(ledger, disk);
        } else {
          ledger.reload();
          purge.startOver();
        }
        untilSynced(work);
      }
    }

    /** Some come again. */
    private Chunk nextChunk() {
      if (!saved.isEmpty() && random.nextInt(5) == 0) {
        Chunk again = List.copyOf(saved.values()).get(random.nextInt(saved.size()));
        return again.inGeneration(deletes.generation(again.show()));
      }
      Digest show = SHOWS.get(random.nextInt(2));
      int viewer = random.nextInt(5);
      long viewing =
          new SplittableRandom(show.word0() + 2L * viewer + random.nextInt(2)).nextLong();
      var sample =
          new TraceChunk.Sample(
              random.nextInt(WINDOWS * MapWindow.SEGMENTS * 1_000), new Pose(0, 0));
      byte[] bytes = new TraceChunk(viewing, random.nextInt(4), List.of(sample)).encode();
      return new Chunk(show, "v" + viewer, bytes, deletes.generation(show));
    }

    private boolean stands(Position at, Chunk chunk) {
      return deletes.eraserOf(chunk) == null
          && deletes.expiries().eraserOf(at.stream(), at.number()) == null;
    }

    private void judge() {
      String fault = "a fault at write " + failingWrite;
      TreeSet<Chunk> kept =
          new TreeSet<>(Comparator.comparing(Layout::key, Arrays::compareUnsigned));
      saved.forEach(
          (at, chunk) -> {
            Entry sent = ledger.read(at.stream(), at.number() - 1, 1, 1 << 20).getFirst();
            if (stands(at, chunk)) {
              kept.add(chunk);
              assertThat(sent.encode()).as(fault).isEqualTo(chunk.encode());
            } else {
              assertThat(sent).as(fault).isIn(deletes.all());
              Deletes ofPeer = new Deletes();
              ofPeer.learn((Tombstone) sent);
              assertThat(
                      ofPeer.eraserOf(chunk) != null
                          || at.number() <= deletes.expiries().through(at.stream()))
                  .as(fault)
                  .isTrue();
            }
          });
      assertThat(Chunks.ids(export())).as(fault).isEqualTo(Chunks.ids(List.copyOf(kept)));
      judgeSamples(kept, fault);
      judgeFiles(kept, fault);
    }

    private List<Entry> export() {
      List<Entry> all = new ArrayList<>();
      for (List<Entry> page = ledger.page(null, 250, true); !page.isEmpty(); ) {
        page.stream().filter(Chunk.class::isInstance).forEach(all::add);
        page = ledger.page(Layout.key(page.getLast()), 250, true);
      }
      return all;
    }

    private void judgeSamples(Set<Chunk> kept, String fault) {
      for (MapWindow window : saved.values().stream().map(Story::windowOf).distinct().toList()) {
        assertThat(ledger.index().sample(window, 48, 1 << 20).stream().map(Entry::viewer))
            .as(fault)
            .hasSameElementsAs(
                kept.stream()
                    .filter(it -> windowOf(it).equals(window))
                    .map(Entry::viewer)
                    .toList());
      }
    }

    private void judgeFiles(Set<Chunk> kept, String fault) {
      String files =
          disk.inFiles.stream()
              .map(row -> text(Layout.join(row.key, row.value)))
              .collect(joining());
      List<String> living = kept.stream().flatMap(it -> marksOf(it).stream()).toList();
      for (Chunk chunk : saved.values()) {
        for (String mark : marksOf(chunk)) {
          assertThat(files.contains(mark)).as(fault).isEqualTo(living.contains(mark));
        }
      }
    }

    /** Its hash, its viewing, and that its viewer watched its show. */
    private static List<String> marksOf(Chunk chunk) {
      return List.of(
          text(Digest.of(chunk.bytes()).toBytes()),
          text(Arrays.copyOfRange(chunk.bytes(), 1, 9)),
          text(Layout.chunksOf(chunk.show(), chunk.viewer())).substring(1));
    }

    private static MapWindow windowOf(Chunk chunk) {
      int ms = TraceChunk.decode(chunk.bytes()).samples().getFirst().mediaMs();
      return MapWindow.of(chunk.show(), ms / 1_000);
    }

    private static String text(byte[] bytes) {
      return new String(bytes, ISO_8859_1);
    }
  }
}
