package com.lumendome.edge.cache.machine;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.SlabsDoor;
import com.lumendome.edge.cache.TestShow;
import com.lumendome.edge.cache.machine.memory.CachedSegment;
import com.lumendome.edge.cache.machine.memory.Memory;
import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.cache.machine.show.CachedShow;
import com.lumendome.media.Bytes;
import com.lumendome.media.Payload;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The test plays the cache's thread, and says when the readers have finished. */
class MemoryTest {
  private static final TestShow SHOW = CacheRig.SHOW;
  private static final int LIMIT = 1 << 20;
  private static final CacheLimits LIMITS = new CacheLimits(LIMIT, LIMIT / 4, 0, 1, 1);
  private static final int TILE_BYTES = 8_000;

  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final List<Runnable> afterReaders = new ArrayList<>();
  private final CacheTime time = new CacheTime(0);
  private final Memory memory = new Memory(LIMITS, SlabsDoor.open(afterReaders::add), time, meters);
  private CachedShow show;
  private CachedSegment segment;

  @Test
  void whatIsLentIsNotOverwrittenUntilItsReadersHaveFinished() {
    put(1, TILE_BYTES);
    Payload lent = Objects.requireNonNull(memory.lend(segment, 1));

    for (int piece = 2; piece < Pieces.IN_SEGMENT; piece++) {
      put(piece, TILE_BYTES);
    }

    assertThat(segment.has(1)).isFalse();
    assertThat(lent).isEqualTo(bytes(1, TILE_BYTES));
    assertThat(meters.counter("lumen.cache.memory.skipped.bytes").count()).isPositive();
    put(Pieces.BASE, TILE_BYTES);
    assertThat(memory.lend(segment, Pieces.BASE)).isEqualTo(bytes(Pieces.BASE, TILE_BYTES));
  }

  @Test
  void aTileInUseOutstaysThoseThatCameWithIt() {
    for (int piece = 1; piece < Pieces.IN_SEGMENT; piece++) {
      put(piece, TILE_BYTES);
      segment.touch(1, time.nowMs() + 1_000);
      finishReading();
    }

    assertThat(memory.lend(segment, 1)).isEqualTo(bytes(1, TILE_BYTES));
    assertThat(segment.has(2)).isFalse();
    assertThat(meters.counter("lumen.cache.memory.skipped.bytes").count()).isZero();
  }

  @Test
  void everyPieceThatIsHeldIsRightWhateverItsSize() {
    Random random = new Random(7);
    int[] sizes = new int[Pieces.IN_SEGMENT];
    for (int step = 0; step < 2_000; step++) {
      int piece = random.nextInt(sizes.length);
      segment.touch(random.nextInt(sizes.length), time.nowMs() + 1_000);
      if (!segment.has(piece)) {
        sizes[piece] = 1 + random.nextInt(step % 10 == 0 ? 50_000 : 9_000);
        put(piece, sizes[piece]);
      } else {
        assertThat(memory.copy(segment, piece)).isEqualTo(bytes(piece, sizes[piece]));
      }
      finishReading();
      assertThat(meters.get("lumen.cache.memory.bytes").gauge().value()).isLessThan(LIMIT);
    }

    assertThat(meters.counter("lumen.cache.memory.evicted.bytes").count()).isGreaterThan(LIMIT);
  }

  @Test
  void indexesTakeAtMostTwoThirdsAndAnEvictedOneKeepsNoPlace() {
    put(1, TILE_BYTES);
    segment.usedAtMs = time.nowMs() - 1_000;

    int most = LIMIT * 2 / 3 / Memory.SEGMENT_BYTES;
    List<Integer> heldOnceFull = new ArrayList<>();
    for (int number = 1; number < 40; number++) {
      add(number);
      if (number + 1 >= most) {
        heldOnceFull.add(
            (int) IntStream.range(0, 40).filter(n -> show.segments.get(n) != null).count());
      }
    }

    // A tenth of them leave at once, which here is two.
    assertThat(heldOnceFull).startsWith(most).containsOnly(most, most - 1);
    assertThat(show.segments.get(0)).isNull();
    assertThat(segment.has(1)).isFalse();
  }

  @Test
  void aSmallAudienceFillsLittleOfALargeCacheAndWhatIsFullStays() {
    MeterRegistry own = new SimpleMeterRegistry();
    CacheLimits limits = new CacheLimits(1 << 30, 1 << 20, 0, 2_000, 1);
    Memory large = new Memory(limits, SlabsDoor.open(Runnable::run), time, own);
    DoubleSupplier heldMb = () -> own.get("lumen.cache.memory.bytes").gauge().value() / (1 << 20);
    large.add(segment, false);
    List<Payload> megabyte = List.of(bytes(0, 1 << 20));

    large.follow(1, 0);
    IntStream.range(1, 200).forEach(piece -> large.add(segment, new Pieces(piece), megabyte));
    assertThat(heldMb.getAsDouble()).isBetween(28.0, 33.0);

    large.follow(3, 0);
    IntStream.range(200, 300).forEach(piece -> large.add(segment, new Pieces(piece), megabyte));
    large.follow(0, 0);
    large.add(segment, new Pieces(300), megabyte);
    assertThat(heldMb.getAsDouble()).isBetween(60.0, 65.0);
  }

  @Test
  void piecesUseWhatIndexesLeaveAndGiveItBack() {
    DoubleSupplier heldBytes = () -> meters.get("lumen.cache.memory.bytes").gauge().value();
    Runnable fill =
        () -> {
          for (int piece = 1; piece < Pieces.IN_SEGMENT; piece++, finishReading()) {
            put(piece, TILE_BYTES);
          }
        };
    fill.run();
    assertThat(heldBytes.getAsDouble()).isBetween(0.9 * LIMIT, 1.0 * LIMIT);

    IntStream.range(1, 8).forEach(this::add);
    finishReading();
    fill.run();

    assertThat(heldBytes.getAsDouble()).isLessThan(LIMIT);
    assertThat(
            meters.get("lumen.cache.memory.slab.bytes").gauge().value() + 8 * Memory.SEGMENT_BYTES)
        .isLessThan(LIMIT * 17.0 / 16);
  }

  /** The show's lookups are not used, so nothing is ever fetched. */
  @BeforeEach
  void open() {
    show = (CachedShow) new CacheRig(false).open();
    segment = add(0);
  }

  private CachedSegment add(int number) {
    CachedSegment added = new CachedSegment(show, number, SHOW.indexes.get(number));
    memory.add(added, false);
    return added;
  }

  private void put(int piece, int size) {
    memory.add(segment, new Pieces(piece), List.of(bytes(piece, size)));
  }

  private void finishReading() {
    afterReaders.forEach(Runnable::run);
    afterReaders.clear();
  }

  private static Bytes bytes(int piece, int size) {
    byte[] bytes = new byte[size];
    new Random(piece).nextBytes(bytes);
    return new Bytes(ByteBuffer.wrap(bytes));
  }
}
