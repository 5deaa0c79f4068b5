package com.lumendome.lab.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DistinctBytesTest {
  @Test
  void itCountsAsASetOfEveryByteWould() {
    Random random = new Random(1);
    DistinctBytes distinct = new DistinctBytes();
    BitSet bytes = new BitSet();
    for (int i = 0; i < 500; i++) {
      int file = random.nextInt(3);
      int offset = random.nextInt(900);
      int length = random.nextInt(20);
      distinct.add("file" + file, offset, length);
      bytes.set(1_000 * file + offset, 1_000 * file + offset + length);

      assertThat(distinct.count()).isEqualTo(bytes.cardinality());
    }
  }
}
