package com.lumendome.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.VideoFormat.Feature;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VideoFormatTest {
  private static final String LINE =
      "video1 30 opus 1920,3840,3840,3840,3840,3840 148,370,861,1990,4480,9950 171";
  private static final int TEXT_AT = 45;

  @Test
  void theFormatFollowsTheTitle() {
    Manifest manifest = new Manifest("encore", 3, 1, Digest.ZERO, VideoFormat.parse(LINE));
    byte[] bytes = manifest.encode();
    assertThat(new String(bytes, TEXT_AT, bytes.length - TEXT_AT, UTF_8))
        .isEqualTo("encore\0" + LINE);
    assertThat(Manifest.decode(ByteBuffer.wrap(bytes))).isEqualTo(manifest);
  }

  @Test
  void anAv1ShowHasALineThatOlderPlayersRefuse() {
    String line = LINE.replace("video1", "video2 av1");
    assertThat(VideoFormat.parse(line).codec()).isEqualTo(VideoCodec.AV1);
    assertThat(VideoFormat.parse(line).line()).isEqualTo(line);
    assertThat(VideoFormat.parse(LINE).codec()).isEqualTo(VideoCodec.H264);
  }

  @Test
  void soHasAShowOfTwoEyes() {
    for (VideoCodec codec : VideoCodec.values()) {
      VideoFormat longest =
          new VideoFormat(
              60,
              true,
              Collections.nCopies(6, 7_680),
              Collections.nCopies(6, 99_999),
              99_999,
              codec,
              2);
      assertThat(longest.line()).matches("video2 (h264|av1) stereo 60 .*").hasSizeLessThan(100);
      assertThat(VideoFormat.parse(longest.line())).isEqualTo(longest);
    }
  }

  @Test
  void aShowWithAFeatureIsOfTheThirdKind() {
    String line = LINE.replace("video1", "video3 h264") + " group=4";
    VideoFormat format = VideoFormat.parse(LINE).with(Feature.GROUP, 4);
    assertThat(format.line()).isEqualTo(line);
    assertThat(VideoFormat.parse(line)).isEqualTo(format);
    assertThat(format.get(Feature.GROUP)).isEqualTo(4);
    assertThat(format.with(Feature.GROUP, 1).line()).isEqualTo(LINE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", " group=1", " group=0", " group=17", " group=4 group=4", " group=4 later=8"})
  void featuresThatAreUnknownOrNotInTheirOneFormAreRefused(String features) {
    assertThatThrownBy(() -> VideoFormat.parse(LINE.replace("video1", "video3 h264") + features))
        .isInstanceOf(BadInputException.class);
  }

  @Test
  void theLongestRealManifestIsOneThatEarlierReleasesTake() {
    VideoFormat longest =
        new VideoFormat(
            60, true, Collections.nCopies(6, 7_680), Collections.nCopies(6, 99_999), 99_999);
    byte[] bytes = new Manifest("t".repeat(100), 3, 1, Digest.ZERO, longest).encode();
    assertThat(bytes[0]).isEqualTo((byte) 1);
    assertThat(bytes.length - TEXT_AT).isLessThanOrEqualTo(200);
    assertThatThrownBy(() -> new Manifest("t".repeat(101), 3, 1, Digest.ZERO, longest))
        .hasMessage("a show's title takes 1 to 100 bytes");
  }

  @Test
  void aLineThatIsNotThisFormatIsRefused() {
    for (String line :
        List.of(
            LINE.replace("video1", "video2"),
            LINE.replace(" 30 ", " 030 "),
            LINE.replace(" 30 ", " 61 "),
            LINE.replace("1920", "1921"))) {
      assertThatThrownBy(() -> VideoFormat.parse(line)).isInstanceOf(BadInputException.class);
    }
  }

  @Test
  void chunksComeApartAsTheyWereJoined() {
    List<ByteBuffer> chunks = List.of(ByteBuffer.wrap(new byte[] {1, 2}), ByteBuffer.allocate(300));
    byte[] padded = Arrays.copyOf(Chunks.join(chunks), 320);
    assertThat(Chunks.split(ByteBuffer.wrap(padded), 2)).isEqualTo(chunks);
    assertThatThrownBy(() -> Chunks.split(ByteBuffer.wrap(padded, 0, 309), 2))
        .hasMessage("chunk 1 of a tile is cut short");
  }
}
