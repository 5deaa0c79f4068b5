package com.lumendome.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.frames.FrameOrder;
import com.lumendome.media.frames.TileFrames;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stored shows depend on these layouts. */
class TileFramesTest {
  private static final VideoFormat FORMAT =
      VideoFormat.parse("video3 h264 4 none 192,192,192,192,192,192 1,1,1,1,1,1 1 group=4");

  @Test
  void aGroupBeginsWithItsLastFrameAndItsMiddle() {
    FrameOrder order = new FrameOrder(8, 4);
    assertThat(IntStream.range(0, 8).map(order::frameAt)).containsExactly(0, 4, 2, 1, 3, 7, 5, 6);
    assertThat(IntStream.range(0, 8).map(order::lastServed))
        .containsExactly(0, 4, 3, 1, 3, 7, 6, 6);
    assertThat(IntStream.rangeClosed(0, 8).map(order::firstMissing))
        .containsExactly(0, 1, 1, 1, 3, 5, 5, 6, 8);
  }

  @Test
  void aFrameHasAShortLengthInPlaceOfItsStartCode() {
    List<ByteBuffer> frames =
        Stream.of(127, 128, 16_383, 16_384)
            .map(length -> ByteBuffer.allocate(4 + length).putInt(0, 1))
            .toList();
    byte[] tile = TileFrames.join(frames);

    assertThat(tile).hasSize(1 + 127 + 2 + 128 + 2 + 16_383 + 3 + 16_384);
    assertThat(ByteBuffer.wrap(tile).getChar(128)).isEqualTo((char) 0x8100);
    assertThat(TileFrames.split(FORMAT, 1, ByteBuffer.wrap(tile))).isEqualTo(frames);
    for (ByteBuffer bad :
        List.of(ByteBuffer.wrap(tile, 0, tile.length - 1), ByteBuffer.allocate(9).putLong(0, -1))) {
      assertThatThrownBy(() -> TileFrames.split(FORMAT, 1, bad)).hasMessageContaining("cut short");
    }
  }
}
