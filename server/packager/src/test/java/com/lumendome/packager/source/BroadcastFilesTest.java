package com.lumendome.packager.source;

import static com.lumendome.packager.ffmpeg.TestFilms.H264;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.media.BadInputException;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.packager.VideoShow;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.encode.SoundTrack;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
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

  private static final String AC3 = H264 + " -c:a ac3";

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
    assertRefused(film, "its sound does not begin within 30 s");
  }

  @Test
  void norDoesADescriptionTakeItsPlace() throws IOException {
    String tracks =
        "-map 0 -map 1 -map 2 -metadata:s:a language=eng -disposition:a:1 visual_impaired"
            + " -max_interleave_delta 100000 -c:a aac";
    assertRefused(
        make("film.ts", picture(45), "-itsoffset 40", sound(5, 0), sound(45, 0), H264, tracks),
        "its sound does not begin within 30 s");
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
    assertRefused(film, "moves to another stream");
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
    assertRefused(film, "moves to another stream");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-af aselect='gte(t,2)'", "-fps_mode passthrough -vf select='gte(t,2)'"})
  void aJumpOfAnHourIsClosedThoughOneReturnsLater(String late) throws IOException {
    SourceVideo video =
        SourceVideo.probe(
            joined(
                make("a.ts", picture(3), sound(3, 99), AC3),
                make("b.ts", picture(5), sound(5, 3), late, AC3, "-output_ts_offset 3600")));
    assertThat(video.seconds()).isBetween(6, 9);
    assertThat(decodedSeconds(video)).isBetween(8, 9);
    assertThat(toneS(video)).isCloseTo(6, within(0.25));
  }

  @Test
  void aJumpThatWouldMixTwoRecordingsIsNotHeldForAnHour() throws IOException {
    String lateSound = "-af aselect='gte(t,8)' -output_ts_offset 3600";
    assertRefused(
        joined(
            make("a.ts", picture(2), sound(10, 1), AC3),
            make("b.ts", picture(10), sound(10, 1), lateSound, AC3)),
        "its clock jumps");
  }

  /** The second's frames fall between the first's. */
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 20})
  void recordingsWhoseClocksBothBeginAtZeroFollowEachOther(int firstSeconds) throws IOException {
    SourceVideo video =
        SourceVideo.probe(
            joined(
                make("a.ts", picture(firstSeconds), sound(firstSeconds, 99), AC3),
                make("b.ts", picture(5), sound(5, 1), AC3, "-output_ts_offset 0.07")));
    assertThat(video.frameRate()).isEqualTo(5);
    assertThat(video.seconds()).isEqualTo(firstSeconds + 5);
    assertThat(toneS(video)).isCloseTo(firstSeconds + 1, within(0.25));
  }

  /** The last clip turns white as its tone begins. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void theSoundDoesNotDriftAtJoins(int clocksApartS) throws IOException {
    Path film = folder.resolve("film.ts");
    for (int clip = 0; clip < 6; clip++) {
      int fromS = clip < 5 ? 99 : 1;
      String picture = "-f lavfi -i color=s=384x192:r=25:d=4,negate=enable='gte(t," + fromS + ")'";
      String clock = "-output_ts_offset " + (1 + clip * clocksApartS);
      Path part = make("clip.ts", picture, sound(4, fromS), AC3, clock);
      Files.write(film, Files.readAllBytes(part), CREATE, APPEND);
    }
    SourceVideo video = SourceVideo.probe(film);

    assertThat(toneS(video)).isCloseTo(whiteS(video), within(0.05));
  }

  @ParameterizedTest
  @CsvSource({
    "-colorspace bt2020nc -color_primaries bt2020 -color_trc arib-std-b67, colors changes",
    "-vf scale=320:180 -aspect 16:9, 320 x 180"
  })
  void aLaterPartOfAnotherKindIsRefused(String kind, String cause) throws IOException {
    assertRefused(
        joined(
            make("a.ts", picture(2), H264),
            make("b.ts", picture(2), H264, kind, "-output_ts_offset 2")),
        cause);
  }

  @Test
  void aDropoutIsNotHiddenByAnotherRecordingOfTheSameTimes() throws IOException {
    String dropout = "-af aselect='not(between(t,1,13))'";
    SourceVideo video =
        SourceVideo.probe(
            joined(
                make("a.ts", picture(20), sound(20, 14), dropout, AC3),
                make("b.ts", picture(15), sound(15, 99), AC3)));
    assertThat(decodedSeconds(video)).isBetween(35, 36);
    assertThat(toneS(video)).isCloseTo(14, within(0.05));
  }

  @Test
  void theFramesBetweenADropoutAndAJoinAreNoError() throws IOException {
    String dropout = "-fps_mode passthrough -vf select='not(between(t,0.9,13.9))'";
    SourceVideo video =
        SourceVideo.probe(
            joined(
                make("a.ts", picture(16), sound(16, 99), dropout, AC3),
                make("b.ts", picture(4), sound(4, 1), AC3)));
    assertThat(decodedSeconds(video)).isBetween(20, 21);
    assertThat(toneS(video)).isCloseTo(17, within(0.25));
  }

  @Test
  void theSoundMayChangeItsChannelsAtAJump() throws IOException {
    SourceVideo video =
        SourceVideo.probe(
            joined(
                make("a.ts", picture(2), sound(2, 99), AC3, "-ac 2"),
                make("b.ts", picture(2), sound(2, 1), AC3, "-ac 6 -output_ts_offset 400")));
    assertThat(decodedSeconds(video)).isBetween(4, 5);
    assertThat(toneS(video)).isCloseTo(3, within(0.25));
  }

  @Test
  void theFirstAndLastRecordingsMayHaveNoSoundButNotOneBetween() throws IOException {
    Path silent = make("silent.ts", picture(5), H264);
    Path concert = make("concert.ts", picture(8), sound(8, 1), AC3);
    Path ending = TestFilms.join(folder.resolve("ending.ts"), concert, silent);
    SourceVideo video = SourceVideo.probe(joined(silent, ending));
    assertThat(decodedSeconds(video)).isBetween(18, 19);
    assertThat(toneS(video)).isCloseTo(6, within(0.25));

    assertRefused(TestFilms.join(folder.resolve("more.ts"), ending, concert), "its clock jumps");
  }

  @Test
  void aJingleDoesNotPassForNoSound() throws IOException {
    assertRefused(
        joined(
            make("a.ts", picture(5), sound(1, 0), AC3), make("b.ts", picture(8), sound(8, 1), AC3)),
        "its clock jumps");
  }

  @Test
  void aStepBackThatIsShorterThanADropoutIsRefused() throws IOException {
    assertRefused(
        joined(
            make("a.ts", picture(5), sound(5, 1), AC3),
            make("b.ts", picture(16), sound(16, 1), "-af aselect='not(between(t,1,13))'", AC3)),
        "its clock jumps");
  }

  /** The error adds 5.8 s. With B-frames, the time of decoding is a field of its own. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void oneWrongTimestampCostsNoMoreThanItsFrame(int bFrames) throws IOException {
    Path film = make("film.ts", picture(4), sound(4, 3), AC3, "-bf " + bFrames);
    String bytes = Files.readString(film, ISO_8859_1);
    int at = 0;
    for (int frame = 0; frame < 5; frame++) {
      at = bytes.indexOf("\0\0\1\340", at + 1);
    }
    byte[] spoiled = bytes.getBytes(ISO_8859_1);
    spoiled[at + 11] |= 0x20;
    SourceVideo video = SourceVideo.probe(Files.write(film, spoiled));

    assertThat(decodedSeconds(video)).isBetween(4, 5);
    assertThat(toneS(video)).isCloseTo(3, within(0.25));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.3, 0.6, 0.9})
  void aShortStepBackHoldsNoFrame(double stepS) throws IOException {
    assertJoinTakesNoTime(overlapping(stepS, AC3));
  }

  /** The first AAC is listed about 0.3 s behind the picture, and its packets do not come mixed. */
  @Test
  void norDoesOneThatFfmpegClosesOnce() throws IOException {
    assertJoinTakesNoTime(overlapping(0.25, H264 + " -c:a aac"));
  }

  @Test
  void aStepBackThatIsShorterThanThePicturesLeadIsRefused() throws IOException {
    assertRefused(overlapping(0.16, AC3), "its clock jumps");
  }

  /** Two recordings of 2 s. The second turns white after 1 s, as its tone begins. */
  private Path overlapping(double stepS, String codecs) throws IOException {
    String picture = "-f lavfi -i color=s=384x192:r=25:d=2";
    return joined(
        make("a.ts", picture, sound(2, 99), codecs, "-output_ts_offset 1"),
        make(
            "b.ts",
            picture + ",negate=enable='gte(t,1)'",
            sound(2, 1),
            codecs,
            "-output_ts_offset " + (3 - stepS)));
  }

  private void assertJoinTakesNoTime(Path film) throws IOException {
    SourceVideo video = SourceVideo.probe(film);
    assertThat(whiteS(video)).as("the first white frame").isCloseTo(3, within(0.1));
    assertThat(toneS(video)).isCloseTo(3, within(0.1));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.6, 2})
  void soIsAShortOneBesideALongerDropout(double stepS) throws IOException {
    String picture = "-f lavfi -i color=s=384x192:r=25:d=10";
    String dropout = "-af aselect='not(between(t,1,5))'";
    assertRefused(
        joined(
            make("a.ts", picture, sound(10, 1), dropout, AC3, "-output_ts_offset 1"),
            make("b.ts", picture, sound(10, 1), AC3, "-output_ts_offset " + (11 - stepS))),
        "its clock jumps");
  }

  /** One packet's header claims a time of decoding that it does not have. */
  @ParameterizedTest
  @ValueSource(ints = {5, 100})
  void aWrongFlagInOnePacketDoesNotCostTheLaterSound(int clockS) throws IOException {
    Path film =
        make("film.ts", picture(4), sound(4, 3), H264, "-c:a mp2 -output_ts_offset " + clockS);
    byte[] bytes = Files.readAllBytes(film);
    assertThat(toneS(SourceVideo.probe(film))).isCloseTo(3, within(0.25));
    bytes[new String(bytes, ISO_8859_1).indexOf("\0\0\1\300", bytes.length / 3) + 7] |= 0x40;

    assertRefused(Files.write(film, bytes), "a timestamp of its sound is damaged");
  }

  /** An error adds 5.8 s to the last timestamp of the sound, or the sound does go on. */
  @ParameterizedTest
  @CsvSource({"1, 0x20, 1", "3, 0, 3"})
  void theLastFrameIsHeldOnlyForRealSound(int soundSeconds, int error, int segments)
      throws IOException {
    Path film = make("film.ts", picture(1), sound(soundSeconds, 0), AC3);
    byte[] bytes = Files.readAllBytes(film);
    bytes[new String(bytes, ISO_8859_1).lastIndexOf("\0\0\1\275") + 11] |= (byte) error;
    VideoShow show = new VideoShow("encore", Files.write(film, bytes), _ -> {});

    assertThat(new Publisher(folder.resolve("shows")).publish(show, _ -> {}).segments())
        .isEqualTo(segments);
  }

  /** The last swaps the streams of picture and sound. */
  @ParameterizedTest
  @ValueSource(strings = {"-c:a aac", "-c:a mp2", "-streamid 0:257 -streamid 1:256"})
  void aChangeOfCodecIsNoSilence(String change) throws IOException {
    assertRefused(
        joined(
            make("a.ts", picture(3), sound(3, 1), AC3),
            make("b.ts", picture(3), sound(3, 1), AC3, change, "-output_ts_offset 3")),
        "the codec of its picture or sound changes");
  }

  @Test
  void butEnhancedAc3MayFollowAc3() throws IOException {
    Path first = make("a.ts", picture(3), sound(3, 99), AC3);
    Path second = make("b.ts", picture(3), sound(3, 1), AC3, "-c:a eac3 -output_ts_offset 3");
    assertThat(toneS(SourceVideo.probe(joined(first, second)))).isCloseTo(4, within(0.25));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-streamid 1:512",
        "-mpegts_start_pid 512 -mpegts_service_id 2 -mpegts_pmt_start_pid 4200"
      })
  void aMoveAfterTheProbeIsFoundToo(String move) throws IOException {
    String codecs = H264 + " -c:a aac";
    assertRefused(
        joined(
            make("a.ts", picture(33), sound(33, 1), codecs),
            make("b.ts", picture(6), sound(6, 1), codecs, move, "-output_ts_offset 33")),
        "moves to another stream");
  }

  @Test
  void eightChannelsOfAnMxfAreAPairOnlyIfTheRestIsSilent() throws IOException {
    String mxf = "-r 25 -ar 48000 -c:v mpeg2video";
    String pair = TestFilms.sound("TONE|TONE" + "|0".repeat(6), "7.1");
    SourceVideo video = SourceVideo.probe(make("pair.mxf", picture(2), pair, mxf));
    FloatBuffer samples = samples(video);
    assertThat(IntStream.range(0, samples.limit()).mapToDouble(samples::get).max().orElseThrow())
        .isCloseTo(0.5, within(0.1));

    String more = TestFilms.sound("TONE|TONE" + "|0".repeat(5) + "|TONE", "7.1");
    assertRefused(make("more.mxf", picture(2), more, mxf), "8 channels");
  }

  @Test
  void fourChannelsOfAc3AreNotAmbisonic() throws IOException {
    Path film = make("film.ts", picture(2), TestFilms.sound("0|0|TONE|0", "4.0"), AC3);
    assertThat(toneS(SourceVideo.probe(film))).isCloseTo(1, within(0.05));
  }

  @Test
  void sixteenChannelsWithNoTagAreNotGuessedAt() throws IOException {
    String sound = TestFilms.sound("TONE|TONE" + "|0".repeat(14), "0xFFFF");
    Path film = make("film.mkv", picture(2), sound, "-c:a pcm_s16le", H264);
    assertRefused(film, "16 channels");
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

  private Path joined(Path first, Path second) throws IOException {
    return TestFilms.join(folder.resolve("film.ts"), first, second);
  }

  private static void assertRefused(Path film, String cause) {
    assertThatThrownBy(() -> SourceVideo.probe(film))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  private int decodedSeconds(SourceVideo video) throws IOException {
    int seconds = 0;
    try (SourceDecoder decoder = SourceDecoder.from(0, video, 384, folder)) {
      while (decoder.skip()) {
        seconds++;
      }
    }
    return seconds;
  }

  private double whiteS(SourceVideo video) throws IOException {
    int frames = 0;
    try (SourceDecoder decoder = SourceDecoder.from(0, video, 384, folder)) {
      while (true) {
        byte[] strips = Files.readAllBytes(decoder.next().orElseThrow().file(0));
        for (int at = 0; at < strips.length; at += RawSecond.stripBytes(384), frames++) {
          if (Byte.toUnsignedInt(strips[at]) > 128) {
            return (double) frames / video.frameRate();
          }
        }
      }
    }
  }

  private double toneS(SourceVideo video) throws IOException {
    return TestFilms.onset(samples(video), 0);
  }

  private FloatBuffer samples(SourceVideo video) throws IOException {
    assertThat(video.sound()).isPresent();
    SoundTrack track =
        SoundTrack.encode(video, video.sound().get(), 0, 60, FilmRates.USUAL, folder);
    List<ByteBuffer> packets = new ArrayList<>();
    for (int segment = 0; segment < track.seconds(); segment++) {
      packets.addAll(track.packets(segment));
    }
    return TestFilms.samples(folder, packets);
  }
}
