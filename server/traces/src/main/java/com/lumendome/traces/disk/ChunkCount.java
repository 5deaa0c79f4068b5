package com.lumendome.traces.disk;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Counts the chunks under some prefixes, in steps between which the store goes on saving. */
public final class ChunkCount {
  /** Each may cost a seek. */
  private static final int CHUNKS_A_STEP = 1_024;

  private interface Scan {
    void from(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor);
  }

  private record Pass(Scan scan, byte[] prefix, byte[] from) {}

  private final Deque<Pass> passes = new ArrayDeque<>();
  private long count;

  ChunkCount(HeldEntries held, List<byte[]> prefixes) {
    for (byte[] prefix : prefixes) {
      passes.add(new Pass(held.storage()::scan, prefix, prefix));
      passes.add(new Pass(held.slots()::scan, prefix, prefix));
    }
  }

  /** On the store's thread. The last step gives the count, up to {@link Ledger#MOST_COUNTED}. */
  public OptionalLong step() {
    long until = Math.min(count + CHUNKS_A_STEP, Ledger.MOST_COUNTED);
    while (count < until && !passes.isEmpty()) {
      Pass pass = passes.remove();
      pass.scan.from(
          pass.prefix,
          pass.from,
          (key, _) -> {
            if (++count == until) {
              passes.addFirst(new Pass(pass.scan, pass.prefix, Layout.afterChunk(key)));
            }
            return count < until;
          });
    }
    return passes.isEmpty() || count == Ledger.MOST_COUNTED
        ? OptionalLong.of(count)
        : OptionalLong.empty();
  }

  /** Takes all steps at once. */
  public long total() {
    return Stream.generate(this::step)
        .flatMapToLong(OptionalLong::stream)
        .findFirst()
        .orElseThrow();
  }
}
