package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectReadsTest {
  private static final int HOLE_BYTES = 8 << 20;
  private static final int FILLED_BYTES = 700_001;

  @TempDir Path folder;

  /** The first run lies in a hole, which the page cache lacks, so as a rule they go past it. */
  @ParameterizedTest
  @CsvSource({"0, 1, 4095", "4095, 1, 1", "5000, 300000, 395001", "5000, 300000, 395002"})
  void runsGetTheFilesBytesUnlessItEndsFirst(int offset, int first, int second) throws IOException {
    byte[] bytes = new byte[FILLED_BYTES];
    new SplittableRandom(1).nextBytes(bytes);
    Path path = folder.resolve("file");
    try (FileChannel file =
        FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.wrap(bytes), HOLE_BYTES);
    }
    ByteBuffer offHeap = ByteBuffer.allocateDirect(first);
    ByteBuffer onHeap = ByteBuffer.allocate(3 + second).position(3);
    List<DirectReads.Run> runs =
        List.of(
            new DirectReads.Run(0, List.of(ByteBuffer.allocate(1))),
            new DirectReads.Run(HOLE_BYTES + offset, List.of(offHeap, onHeap)));

    try (RandomReader file = new RandomReader(path)) {
      boolean inFile = offset + first + second <= FILLED_BYTES;
      assertThat(file.fill(runs)).isEqualTo(inFile);
      if (inFile) {
        assertThat(offHeap).isEqualTo(ByteBuffer.wrap(bytes, offset, first));
        assertThat(onHeap).isEqualTo(ByteBuffer.wrap(bytes, offset + first, second));
      }
    }
  }
}
