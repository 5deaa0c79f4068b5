package com.lumendome.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SegmentIndexTest {
  private static final SegmentIndex INDEX =
      new SegmentIndex(
          IntStream.range(0, Grid.LEVELS * Grid.TILES)
              .mapToObj(
                  i -> new SegmentIndex.Entry(1 + 7 * i, 20 + i / 100.0, new Digest(i, 1, 2, 3)))
              .toList());

  @Test
  void aFlatIndexReadsBackWithEveryEntryAndProof() {
    ByteBuffer flat = ByteBuffer.allocateDirect(5 + SegmentIndex.FLAT_BYTES).position(5);
    SegmentIndex read = SegmentIndex.ofFlat(INDEX.writeFlat(flat).position(5));

    assertThat(read.encode()).isEqualTo(INDEX.encode());
    assertThat(read.digest()).isEqualTo(INDEX.digest());
    for (int i = 0; i < Grid.LEVELS * Grid.TILES; i++) {
      int tile = i % Grid.TILES;
      int level = i / Grid.TILES;
      Digest leaf = new Digest(i, 1, 2, 3);
      ByteBuffer written = ByteBuffer.allocate(HashTree.depth(Grid.TILES) * Digest.BYTES);
      HashTree.write(read.proof(tile, level), written);
      assertThat(Digest.of(written.array())).isEqualTo(Digest.of(INDEX.proof(tile, level)));
      assertThat(read.size(tile, level)).isEqualTo(1 + 7 * i);
      assertThat(read.mse(tile, level)).isEqualTo((float) Grid.mse((2_000 + i) / 100.0));
      assertThat(read.coarsePsnrs()[i]).isEqualTo((byte) Math.round((2_000 + i) / 25.0));
      assertThat(
              HashTree.proves(
                  read.seals().get(level),
                  Grid.TILES,
                  tile,
                  leaf,
                  List.copyOf(read.proof(tile, level))))
          .isTrue();
    }
  }

  @Test
  void whatTheAuctionReadsOutlivesTheBufferOfTheTrees() {
    ByteBuffer place = ByteBuffer.allocateDirect(SegmentIndex.TREES_BYTES);
    SegmentIndex moved = INDEX.withTreesIn(place);
    assertThat(moved.encode()).isEqualTo(INDEX.encode());

    place.put(new byte[SegmentIndex.TREES_BYTES]);

    assertThat(moved.tileDigest(3, 2)).isEqualTo(Digest.ZERO);
    assertThat(moved.size(3, 2)).isEqualTo(INDEX.size(3, 2));
    assertThat(moved.seals()).isEqualTo(INDEX.seals());
  }
}
