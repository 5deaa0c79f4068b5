package com.lumendome.packager.source;

import static com.lumendome.packager.ffmpeg.TestFilms.H264;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.packager.VideoShow;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.encode.SoundTrack;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files and faults that must never give a show that differs from its film. */
class WrongFilmsTest {
  private static final String PICTURE = "-f lavfi -i testsrc2=s=384x192:r=30:d=6";
  private static final String SOUND = "-f lavfi -i sine=r=48000:d=6";
  private static final String STREAMED = H264 + " -c:a pcm_s16le -movflags faststart";
  private static final String MJPEG = "-c:v mjpeg -q:v 5 -c:a pcm_s16le";

  @TempDir Path folder;

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  @ParameterizedTest
  @CsvSource({
    "timecode.mp4, -timecode 01:00:00:00 -movflags faststart -preset ultrafast",
    "caption.mkv, -i caption.srt -preset ultrafast -c:a aac",
    "film.avi, -c:v mpeg4 -c:a pcm_s16le",
    "film.mxf, -c:v mpeg2video -c:a pcm_s16le"
  })
  void aFileThatIsCutShortIsRefused(String name, String options) throws IOException {
    Files.writeString(folder.resolve("caption.srt"), "1\n00:00:00,000 --> 00:00:06,000\nLive\n");
    Path film = TestFilms.make(folder.resolve(name), PICTURE, SOUND, options);
    assertThat(SourceVideo.probe(film).seconds()).isEqualTo(6);

    halve(film);
    assertRefused(() -> SourceVideo.probe(film), "it is cut short");
  }

  @ParameterizedTest
  @ValueSource(strings = {"film.ts", "film.m2ts"})
  void soIsATransportStreamThatEndsInsideAPacket(String name) throws IOException {
    Path film = TestFilms.make(folder.resolve(name), PICTURE, SOUND, H264, "-c:a ac3");
    assertThat(SourceVideo.probe(film).seconds()).isBetween(6, 7);
    byte[] bytes = Files.readAllBytes(film);
    byte[] copied = Arrays.copyOf(bytes, 1 << 16);

    for (byte[] cut : List.of(copied, Arrays.copyOf(copied, bytes.length))) {
      Files.write(film, cut);
      assertRefused(() -> SourceVideo.probe(film), "it is cut short");
    }
  }

  @Test
  void soIsOneThatEndsBetweenTheFragmentsOfItsIndex() throws IOException {
    String dash = "-g 30 -c:a aac -movflags dash+global_sidx+frag_keyframe";
    Path film = TestFilms.make(folder.resolve("film.mp4"), PICTURE, SOUND, H264, dash);
    assertThat(SourceVideo.probe(film).seconds()).isBetween(6, 7);

    String bytes = Files.readString(film, ISO_8859_1);
    int cut = bytes.indexOf("moof", bytes.length() / 2) - Integer.BYTES;
    Files.writeString(film, bytes.substring(0, cut), ISO_8859_1);
    assertRefused(() -> SourceVideo.probe(film), "it is cut short");
  }

  /** The sound is two tracks, which are filled out to the file's end. */
  @ParameterizedTest
  @CsvSource({"film.mkv", "film.mov"})
  void aClockThatBeginsAfterADayMakesNoFilmTooLong(String name) throws IOException {
    String late = "-map 0 -map 1 -map 1 -timecode 10:00:00:00 -output_ts_offset 90000";
    SourceVideo video =
        SourceVideo.probe(TestFilms.make(folder.resolve(name), PICTURE, SOUND, STREAMED, late));

    assertThat(video.seconds()).isEqualTo(6);
    assertThat(
            SoundTrack.encode(video, video.sound().orElseThrow(), 0, 100, FilmRates.USUAL, folder)
                .seconds())
        .isBetween(6.0, 6.2);
  }

  @ParameterizedTest
  @CsvSource({"1.1, 1", "3, 3"})
  void soundThatOutlastsThePictureIsKept(double soundSeconds, int segments) throws IOException {
    String picture = "-f lavfi -i testsrc2=s=384x192:r=5:d=1";
    String sound = "-f lavfi -i sine=r=48000:d=" + soundSeconds;
    Path film = TestFilms.make(folder.resolve("film.mov"), picture, sound, STREAMED);

    VideoShow show = new VideoShow("encore", film, _ -> {});
    assertThat(new Publisher(folder.resolve("shows")).publish(show, _ -> {}).segments())
        .isEqualTo(segments);
  }

  @ParameterizedTest
  @ValueSource(ints = {24, 25})
  void pulldownLosesNoFrames(int rate) throws IOException {
    String picture = "-f lavfi -i testsrc2=s=384x192:d=2:r=" + rate;
    String fields = "-vf settb=1/60 -fps_mode passthrough -enc_time_base 1/60";
    Path film = TestFilms.make(folder.resolve("film.mkv"), picture, fields, H264);
    assertThat(SourceVideo.probe(film).frameRate()).isEqualTo(rate);
  }

  @Test
  void aCameraThatSlowsFrom30To20HasNoPulldown() throws IOException {
    String slowing =
        "-vf settb=1/60,setpts='if(lt(N,108),2*N,3*N-108)' -fps_mode passthrough -enc_time_base 1/60";
    Path film = TestFilms.make(folder.resolve("film.mp4"), PICTURE, slowing, H264);
    assertThat(SourceVideo.probe(film).frameRate()).isEqualTo(30);
  }

  /** A file that was written to a pipe has no count of its frames either. */
  @ParameterizedTest
  @ValueSource(ints = {0, -1})
  void aDamagedAviThatHasNoIndexIsRefused(int seekable) throws IOException {
    Path film = aviWithoutIndex(PICTURE, SOUND, MJPEG, "-seekable " + seekable);
    assertThat(SourceVideo.probe(film).seconds()).isEqualTo(6);

    zeroAFifth(film);
    assertRefused(() -> SourceVideo.probe(film), "a part of its picture or sound is lost");
  }

  @Test
  void soIsOneThatHasLostOnlySound() throws IOException {
    Path film = aviWithoutIndex(PICTURE, SOUND + ",asetnsamples=24000", MJPEG);
    byte[] bytes = Files.readAllBytes(film);
    bytes[new String(bytes, ISO_8859_1).indexOf("01wb", bytes.length / 2)] = 0;

    assertRefused(
        () -> SourceVideo.probe(Files.write(film, bytes)),
        "a part of its picture or sound is lost");
  }

  @Test
  void butARecordingThatWasBrokenOffIsKept() throws IOException {
    Path film = aviWithoutIndex(PICTURE, SOUND, MJPEG, "-seekable 0");
    halve(film);
    Files.write(film, new byte[4_096], StandardOpenOption.APPEND);

    assertThat(SourceVideo.probe(film).seconds()).isBetween(3, 4);
  }

  @Test
  void aDropoutThatIsTooLongToFillIsRefused() throws IOException {
    String late = "-af asetpts='PTS+gte(T,1)*3600/TB' -ar 48000 -ac 2 -c:a pcm_s16le";
    SourceVideo video =
        SourceVideo.probe(TestFilms.make(folder.resolve("film.mkv"), PICTURE, SOUND, H264, late));

    assertRefused(
        () ->
            SoundTrack.encode(
                video, video.sound().orElseThrow(), 0, 4_000, FilmRates.USUAL, folder),
        "its sound drops out for");
  }

  private Path aviWithoutIndex(String... options) throws IOException {
    Path film = TestFilms.make(folder.resolve("film.avi"), options);
    String bytes = Files.readString(film, ISO_8859_1);
    int index = bytes.lastIndexOf("idx1");
    return index < 0 ? film : Files.writeString(film, bytes.substring(0, index), ISO_8859_1);
  }

  private static void zeroAFifth(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, bytes.length * 3 / 10, bytes.length / 2, (byte) 0);
    Files.write(file, bytes);
  }

  @Test
  void aDamagedStretchOfAnAviKeepsItsLength() throws IOException {
    Path film = TestFilms.make(folder.resolve("film.avi"), PICTURE, SOUND, MJPEG);
    zeroAFifth(film);
    SourceVideo video = SourceVideo.probe(film);

    int seconds = 0;
    try (SourceDecoder decoder = SourceDecoder.from(0, video, 384, folder)) {
      while (decoder.skip()) {
        seconds++;
      }
      assertThat(seconds).as("seconds of picture").isEqualTo(6);
      assertThat(decoder.confirm()).isNotEmpty();
    }
  }

  @Test
  void aDecoderThatStopsBeforeTheEndTellsOfDamageToo() throws IOException {
    Path film = TestFilms.make(folder.resolve("film.avi"), PICTURE, SOUND, MJPEG);
    zeroAFifth(film);

    try (SourceDecoder decoder = SourceDecoder.from(0, SourceVideo.probe(film), 384, folder)) {
      for (int second = 0; second < 5; second++) {
        decoder.skip();
      }
      assertThat(decoder.confirm()).isNotEmpty();
    }
  }

  @Test
  void aPictureThatCannotBeReadToItsEndIsNoShorterShow() throws IOException {
    SourceVideo video = halvedAfterItsProbe();
    try (SourceDecoder decoder = SourceDecoder.from(0, video, 384, folder)) {
      assertRefused(
          () -> {
            while (decoder.skip()) {
              // To the end.
            }
          },
          "it should last 6.0 s");
    }
  }

  @Test
  void soundThatCannotBeReadToItsEndIsNotFilledWithSilence() throws IOException {
    SourceVideo video = halvedAfterItsProbe();
    assertRefused(
        () ->
            SoundTrack.encode(video, video.sound().orElseThrow(), 0, 100, FilmRates.USUAL, folder),
        "it should last 6.0 s");
  }

  @Test
  void aWriteThatFailsAsFfmpegEndsIsAFailure() {
    assertThatIOException()
        .isThrownBy(
            () -> Ffmpeg.ffmpeg().options(PICTURE + " -frames 1 -f h264 /dev/full").run(folder))
        .withMessageContaining("No space left on device");
  }

  /** An MP4 has its index at the end, and so looks like no film until it is whole. */
  @ParameterizedTest
  @ValueSource(strings = {"ts", "mkv", "mp4"})
  void aFilmThatIsStillBeingWrittenIsNamedAsSuch(String kind) throws Exception {
    byte[] whole =
        Files.readAllBytes(
            TestFilms.make(
                folder.resolve("whole." + kind), "-f lavfi -i testsrc2=384x192:d=20", H264));
    int start = whole.length / 10;
    Path film = Files.write(folder.resolve("film." + kind), Arrays.copyOf(whole, start));
    AtomicInteger written = new AtomicInteger(start);
    try (ScheduledExecutorService recorder = Executors.newSingleThreadScheduledExecutor();
        OutputStream out = Files.newOutputStream(film, StandardOpenOption.APPEND)) {
      Runnable more =
          () ->
              assertThatNoException().isThrownBy(() -> out.write(whole, written.getAndAdd(94), 94));
      var _ = recorder.scheduleAtFixedRate(more, 0, 1, TimeUnit.MILLISECONDS);

      assertThatIOException()
          .isThrownBy(() -> new VideoShow("encore", film, _ -> {}))
          .withMessageContaining("if it is still being recorded or copied");
    }
  }

  @Test
  void aFilmThatIsReplacedMeanwhileIsNotPublished() throws IOException {
    Path film = TestFilms.make(folder.resolve("film.mp4"), PICTURE, "-t 1", H264);
    Path other = TestFilms.make(folder.resolve("other.mp4"), PICTURE, "-t 1 -vf hflip", H264);
    VideoShow show = new VideoShow("encore", film, _ -> {});
    Files.move(other, film, StandardCopyOption.REPLACE_EXISTING);

    assertThatIOException()
        .isThrownBy(() -> new Publisher(folder.resolve("shows")).publish(show, _ -> {}))
        .withMessageContaining("changed while it was being published");
  }

  @ParameterizedTest
  @CsvSource({"384, true", "192, false"})
  void aTagMustGiveThePictureTheWholeSphere(int covered, boolean whole) throws IOException {
    String xml =
        "<GSpherical:CroppedAreaImageWidthPixels>%d</GSpherical:CroppedAreaImageWidthPixels>"
                .formatted(covered)
            + "<GSpherical:FullPanoWidthPixels>384</GSpherical:FullPanoWidthPixels>";
    byte[] tag =
        ByteBuffer.allocate(16 + xml.length())
            .put(HexFormat.of().parseHex("ffcc8263f8554a938814587a02521fdd"))
            .put(xml.getBytes(UTF_8))
            .array();
    Path film = TestFilms.make(folder.resolve("film.mp4"), PICTURE, "-t 1", H264);
    TestFilms.addToLastTrack(film, "uuid", tag);

    if (whole) {
      assertThat(SourceVideo.probe(film).seconds()).isOne();
    } else {
      assertRefused(() -> SourceVideo.probe(film), "50% of the sphere's width");
    }
  }

  @Test
  void moreThanTwoSingleChannelsAreRefused() throws IOException {
    Path film =
        TestFilms.make(
            folder.resolve("film.mov"),
            PICTURE,
            SOUND,
            "-t 1 -map 0 -map 1 -map 1 -map 1",
            STREAMED);
    assertRefused(() -> SourceVideo.probe(film), "3 tracks of one channel each");
  }

  @Test
  void aCommentaryIsNoChannelOfTheConcert() throws IOException {
    String tracks = "-t 1 -map 0 -map 1 -map 1 -disposition:a:0 default -disposition:a:1 comment";
    Path film = TestFilms.make(folder.resolve("film.mp4"), PICTURE, SOUND, tracks, H264);

    assertThat(SourceVideo.probe(film).sound().orElseThrow().streams()).containsExactly(1);
  }

  @Test
  void aNewLinkToTheFilmIsNoChange() throws IOException {
    Path film = TestFilms.make(folder.resolve("film.mp4"), PICTURE, "-t 1", H264);
    VideoShow show = new VideoShow("encore", film, _ -> {});
    var recipe = show.recipe();
    Files.createLink(folder.resolve("backup.mp4"), film);

    assertThat(show.recipe()).isEqualTo(recipe);
  }

  @Test
  void loudSurroundStaysWithinFullScale() throws IOException {
    String sound = TestFilms.sound("TONE|TONE|TONE|0|TONE|TONE", "5.1");
    FloatBuffer samples = soundOf(sound, "-t 1.5", H264);

    assertThat(IntStream.range(0, samples.limit()).mapToDouble(samples::get).max().orElseThrow())
        .isBetween(0.4, 0.7);
  }

  @Test
  void aRightTrackThatStartsLateStaysInStep() throws IOException {
    String tone = TestFilms.sound("TONE", "mono");
    FloatBuffer samples =
        soundOf(tone, "-itsoffset 0.25", tone, "-t 2 -map 0 -map 1 -map 2", STREAMED);

    assertThat(TestFilms.onset(samples, 0)).isBetween(0.97, 1.03);
    assertThat(TestFilms.onset(samples, 1)).isBetween(1.22, 1.28);
  }

  /** The first two seconds. */
  private FloatBuffer soundOf(String... options) throws IOException {
    SourceVideo video =
        SourceVideo.probe(
            TestFilms.make(folder.resolve("film.mov"), PICTURE, String.join(" ", options)));
    SoundTrack track =
        SoundTrack.encode(video, video.sound().orElseThrow(), 0, 2, FilmRates.USUAL, folder);
    List<ByteBuffer> packets =
        Stream.concat(track.packets(0).stream(), track.packets(1).stream()).toList();
    return TestFilms.samples(folder, packets);
  }

  private SourceVideo halvedAfterItsProbe() throws IOException {
    Path film = TestFilms.make(folder.resolve("film.mov"), PICTURE, SOUND, STREAMED);
    SourceVideo video = SourceVideo.probe(film);
    halve(film);
    return video;
  }

  private static void halve(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length / 2));
  }

  private static void assertRefused(ThrowingCallable action, String cause) {
    assertThatThrownBy(action).isInstanceOf(BadInputException.class).hasMessageContaining(cause);
  }
}
