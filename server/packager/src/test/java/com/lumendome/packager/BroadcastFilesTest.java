package com.lumendome.packager;

import static com.lumendome.packager.TestFilms.H264;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Recordings of a broadcast: fast, begun anywhere, with dropouts, and switched between encoders.
 */
class BroadcastFilesTest {
  private static final String SIXTY_MBPS =
      "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 10 -b:v 60M -minrate 60M -maxrate 60M"
          + " -bufsize 60M -x264-params nal-hrd=cbr";

  @TempDir Path folder;

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  @Test
  void aFastStreamKeepsSoundThatBeginsLate() throws IOException {
    Path film = make("film.ts", picture(3), "-itsoffset 1", sound(2, 0.5), SIXTY_MBPS, "-c:a aac");
    assertThat(toneS(SourceVideo.probe(film))).isCloseTo(1.5, within(0.05));
  }

  @Test
  void aFastStreamMayBeginBetweenKeyFrames() throws IOException {
    Path film = make("film.ts", picture(4), SIXTY_MBPS);
    byte[] whole = Files.readAllBytes(film);
    Files.write(film, Arrays.copyOfRange(whole, 188 * 10_000, whole.length));
    assertThat(SourceVideo.probe(film).seconds()).isEqualTo(4);
  }

  @Test
  void soundThatBeginsTooLateToBeReadIsNotLeftOut() throws IOException {
    Path film = make("film.ts", picture(45), "-itsoffset 40", sound(5, 0), H264, "-c:a aac");
    assertThatThrownBy(() -> SourceVideo.probe(film))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("its sound does not begin within 30 s");
  }

  @ParameterizedTest
  @CsvSource({"-af aselect", "-fps_mode passthrough -vf select"})
  void pictureAndSoundStayInStepWhenOneDropsOut(String filter) throws IOException {
    String dropout = filter + "='not(between(t,1,13))'";
    SourceVideo video =
        SourceVideo.probe(make("film.ts", picture(16), sound(16, 14), dropout, H264, "-c:a ac3"));
    assertThat(video.seconds()).isEqualTo(16);
    assertThat(decodedSeconds(video)).isBetween(16, 17);
    assertThat(toneS(video)).isCloseTo(14, within(0.05));
  }

  @ParameterizedTest
  @CsvSource({"10.4, 11.8", "11.8, 10.4", "14, 11.5", "10.8, 11.2", "7, 14"})
  void theyStayInStepWhenBothDropOutAndReturnApart(double pictureBackS, double soundBackS)
      throws IOException {
    String outage =
        "-fps_mode passthrough -vf select='not(between(t,1,%s))' -af aselect='not(between(t,1,%s))'"
            .formatted(pictureBackS, soundBackS);
    SourceVideo video =
        SourceVideo.probe(make("film.ts", picture(16), sound(16, 15), outage, H264, "-c:a ac3"));
    assertThat(decodedSeconds(video)).isBetween(16, 17);
    assertThat(toneS(video)).isCloseTo(15, within(0.05));
  }

  /** A minute lies between the timestamps of the two recordings, which is no dropout. */
  @Test
  void aJumpOfBothIsClosedBesideADropoutOfOne() throws IOException {
    String dropout = "-af aselect='not(between(t,1,13))' -c:a ac3";
    Path first = make("a.ts", picture(15), sound(15, 99), dropout, H264);
    Path second = make("b.ts", picture(2), sound(2, 1), "-output_ts_offset 75 -c:a ac3", H264);
    SourceVideo video = SourceVideo.probe(TestFilms.join(folder.resolve("film.ts"), first, second));
    assertThat(decodedSeconds(video)).isBetween(17, 18);
    assertThat(toneS(video)).isCloseTo(16, within(0.25));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-output_ts_offset 2 -mpegts_start_pid 512 -tables_version 1",
        "-mpegts_start_pid 512 -mpegts_service_id 2 -mpegts_pmt_start_pid 4200",
        "-output_ts_offset 2 -streamid 1:512 -tables_version 1"
      })
  void aRecordingThatMovesToOtherStreamsIsNotCutThere(String move) throws IOException {
    String codecs = H264 + " -c:a ac3";
    Path film =
        TestFilms.join(
            folder.resolve("film.ts"),
            make("a.ts", picture(2), sound(2, 1), codecs),
            make("b.ts", picture(2), sound(2, 1), codecs, move));
    assertThatThrownBy(() -> SourceVideo.probe(film))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("moves to another stream");
  }

  @Test
  void aPartOnOtherStreamsIsNoDropout() throws IOException {
    String codecs = H264 + " -c:a ac3 -output_ts_offset";
    Path first =
        TestFilms.join(
            folder.resolve("ab.ts"),
            make("a.ts", picture(2), sound(2, 1), codecs, "0"),
            make("b.ts", picture(3), sound(3, 1), codecs, "2 -mpegts_start_pid 512"));
    Path film =
        TestFilms.join(
            folder.resolve("film.ts"), first, make("c.ts", picture(2), sound(2, 1), codecs, "5"));
    assertThatThrownBy(() -> SourceVideo.probe(film))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("moves to another stream");
  }

  @Test
  void sixteenChannelsWithNoTagAreNotGuessedAt() throws IOException {
    String sound = TestFilms.sound("TONE|TONE" + "|0".repeat(14), "0xFFFF");
    Path film = make("film.mkv", picture(2), sound, "-c:a pcm_s16le", H264);
    assertThatThrownBy(() -> SourceVideo.probe(film))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("16 channels");
  }

  private static String picture(int seconds) {
    return "-f lavfi -i testsrc2=s=384x192:r=5:d=" + seconds;
  }

  private static String sound(int seconds, double toneFromS) {
    return "-f lavfi -i aevalsrc='gte(t,%s)*0.5*sin(2*PI*440*t)':s=48000:d=%d"
        .formatted(toneFromS, seconds);
  }

  private Path make(String name, String... options) throws IOException {
    return TestFilms.make(folder.resolve(name), options);
  }

  private int decodedSeconds(SourceVideo video) throws IOException {
    int seconds = 0;
    try (SourceDecoder decoder = SourceDecoder.whole(video, 384, folder)) {
      while (decoder.skip()) {
        seconds++;
      }
    }
    return seconds;
  }

  private double toneS(SourceVideo video) throws IOException {
    assertThat(video.sound()).isPresent();
    SoundTrack track = SoundTrack.encode(video, video.sound().get(), video.seconds(), folder);
    List<ByteBuffer> packets = new ArrayList<>();
    for (int segment = 0; segment < video.seconds(); segment++) {
      packets.addAll(track.packets(segment));
    }
    return TestFilms.onset(TestFilms.samples(folder, packets), 0);
  }
}
