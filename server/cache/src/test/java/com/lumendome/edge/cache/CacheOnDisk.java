package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.CacheLimits;
import com.lumendome.edge.cache.machine.port.HealthPort;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.site.link.PendingPayload;
import com.lumendome.edge.site.link.UnreadMedia;
import com.lumendome.edge.site.session.TileSource;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A cache on real threads and files. */
final class CacheOnDisk implements AutoCloseable {
  final Cache cache;
  private final MeterRegistry meters = new SimpleMeterRegistry();

  CacheOnDisk(List<Path> folders, Map<String, Source> origins) {
    CacheLimits limits = new CacheLimits(1 << 26, 1 << 24, 1 << 30, 100, 1e6);
    cache = new Cache(folders, limits, Runnable::run, meters, new HealthPort() {});
    cache.useOrigins(origins);
  }

  double diskBytes() {
    return meters.get("lumen.cache.disk.bytes").gauge().value();
  }

  /** Every tile of the segment is given, and has the hash that the show's id vouches for. */
  void assertGives(Digest id, int segment) {
    TileSource.Show show = CacheTest.soon(() -> cache.show(id));
    SegmentIndex index = CacheTest.soon(() -> copy(show.index(segment)));
    assertThat(index.digest()).isEqualTo(show.catalog().indexDigest(segment));
    Set<Integer> lacking = new TreeSet<>(Arrays.stream(Pieces.ALL.numbers()).boxed().toList());
    CacheTest.await()
        .until(
            () -> {
              Map<Integer, Payload> sold = new TreeMap<>();
              for (int piece : lacking) {
                sold.computeIfAbsent(
                    piece,
                    _ ->
                        piece == Pieces.BASE
                            ? show.base(segment)
                            : show.tile(segment, Pieces.firstTile(piece), Pieces.level(piece)));
              }
              for (Map.Entry<Integer, Payload> piece : sold.entrySet()) {
                Payload sent = asSent(piece.getValue());
                if (sent != null) {
                  assertRight(index, piece.getKey(), sent);
                  lacking.remove(piece.getKey());
                }
              }
              return lacking.isEmpty();
            });
  }

  private static @Nullable SegmentIndex copy(@Nullable SegmentIndex lent) {
    return lent == null ? null : SegmentIndex.decode(ByteBuffer.wrap(lent.encode()));
  }

  /** What comes from disk is read as a burst has it read, and is null if that fails or hangs. */
  static @Nullable Payload asSent(@Nullable Payload sold) {
    if (sold instanceof PendingPayload pending) {
      pending.startAll(List.of(pending));
      for (long us = 0; us < UnreadMedia.PATIENCE_US && pending.isReading(); us += 100) {
        LockSupport.parkNanos(100_000);
      }
      return pending.take();
    }
    return sold;
  }

  private static void assertRight(SegmentIndex index, int piece, Payload sent) {
    byte[] bytes = new byte[sent.length()];
    ((Bytes) sent).buffer().duplicate().get(bytes);
    Verifier.check(index, piece, Pieces.digest(index, piece), new Bytes(ByteBuffer.wrap(bytes)));
  }

  @Override
  public void close() {
    cache.close();
  }
}
