package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RandomReaderTest {
  private static final int FILE_BYTES = 700_001;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "0, 1, 4095",
    "4095, 1, 1",
    "5000, 300000, 395001",
    "5000, 300000, 395002",
    "800000, 1, 1"
  })
  void aReadPastThePageCacheGivesTheSameBytes(int offset, int first, int second)
      throws IOException {
    byte[] bytes = new byte[FILE_BYTES];
    new SplittableRandom(1).nextBytes(bytes);
    ByteBuffer offHeap = ByteBuffer.allocateDirect(first);
    ByteBuffer onHeap = ByteBuffer.allocate(3 + second).position(3);

    try (RandomReader file = new RandomReader(Files.write(folder.resolve("file"), bytes))) {
      file.bypassCacheUnlessItHas(1L << 30);

      boolean inFile = offset + first + second <= FILE_BYTES;
      assertThat(file.fill(offset, offHeap, onHeap)).isEqualTo(inFile);
      if (inFile) {
        assertThat(offHeap).isEqualTo(ByteBuffer.wrap(bytes, offset, first));
        assertThat(onHeap).isEqualTo(ByteBuffer.wrap(bytes, offset + first, second));
      }
    }
  }
}
