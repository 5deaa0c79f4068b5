package com.lumendome.check;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lumendome.check.record.Cursor;
import com.lumendome.check.record.MappedRecord;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Where one player's lines are, so that each player can be read whole, by any thread.
 *
 * @param offsets of the first line in each of its blocks, past the {@code player} line
 */
record PlayerBlocks(PlayerFacts facts, MappedRecord file, List<Long> offsets) {
  static final char MARK = '@';

  private static final long SLICE_BYTES = 1 << 22;
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final ValueLayout.OfLong EIGHT_BYTES =
      JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

  /** Finds the players of one {@code *.viewers} file. */
  static List<PlayerBlocks> index(MappedRecord file) {
    Cursor first = file.open();
    if (!first.atEndOfFile() && first.peek() != MARK) {
      throw first.error("expected '@ PLAYER'");
    }
    List<long[]> slices =
        LongStream.range(0, Math.ceilDiv(file.size(), SLICE_BYTES))
            .parallel()
            .mapToObj(slice -> marks(file.bytes(), slice * SLICE_BYTES))
            .toList();
    Map<String, PlayerBlocks> players = new HashMap<>();
    for (long[] slice : slices) {
      for (long offset : slice) {
        Cursor in = file.at(offset);
        if (file.at(offset - 1).peek() != '\n' || in.name().length() != 1) {
          throw in.error("'@' only starts a block; a name has it as %40");
        }
        String name = in.name();
        in.endLine();
        players
            .computeIfAbsent(
                name, _ -> new PlayerBlocks(PlayerFacts.read(name, in), file, new ArrayList<>()))
            .offsets
            .add(in.offset());
      }
    }
    return List.copyOf(players.values());
  }

  /** The offsets of the marks in one slice, passing over eight bytes at once where none is. */
  private static long[] marks(MemorySegment bytes, long from) {
    long until = Math.min(bytes.byteSize(), from + SLICE_BYTES);
    LongStream.Builder marks = LongStream.builder();
    for (long at = from; at < until; at += Long.BYTES) {
      if (at + Long.BYTES <= until && !hasMark(bytes.get(EIGHT_BYTES, at))) {
        continue;
      }
      for (long i = at; i < Math.min(until, at + Long.BYTES); i++) {
        if (bytes.get(ValueLayout.JAVA_BYTE, i) == MARK) {
          marks.add(i);
        }
      }
    }
    return marks.build().toArray();
  }

  private static boolean hasMark(long eightBytes) {
    long zeroWhereMark = eightBytes ^ (MARK * EACH_BYTE);
    return ((zeroWhereMark - EACH_BYTE) & ~zeroWhereMark & (EACH_BYTE << 7)) != 0;
  }
}
