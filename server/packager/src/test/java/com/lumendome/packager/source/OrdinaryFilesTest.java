package com.lumendome.packager.source;

import static com.lumendome.packager.ffmpeg.TestFilms.H264;
import static com.lumendome.packager.ffmpeg.TestFilms.SOUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.media.VideoCodec;
import com.lumendome.packager.encode.Edition;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.encode.LadderCalibration;
import com.lumendome.packager.encode.SoundTrack;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every kind of file gives the same frames and sound, at the same times, to the encoders. */
class OrdinaryFilesTest {
  private static final int WIDTH = 384;
  private static final int SIDE = WIDTH / 12;
  private static final String PICTURE = TestFilms.picture("384x192", "30");
  private static final String BLUE = "-f lavfi -i color=blue:r=30:d=1.5:s=";
  private static final String PLAIN = H264 + " -pix_fmt yuv420p";
  private static final String HEVC_10 =
      "-c:v libx265 -preset ultrafast -x265-params log-level=none:qp=8 -pix_fmt yuv420p10le";
  private static final String BT2020 =
      "-vf setparams=colorspace=bt2020nc:color_primaries=bt2020:color_trc=";

  @TempDir Path folder;

  /** {@code toneS} is when the tone should begin, and {@code flashS} when the white should. */
  record Film(String name, int frameRate, double flashS, double toneS, String options) {
    @Override
    public String toString() {
      return name;
    }
  }

  @BeforeAll
  static void needsFfmpeg() {
    TestFilms.assumeFfmpeg();
  }

  static Stream<Film> films() {
    return Stream.of(
        film("-a b:100%d [1]'é.mp4", 30, PICTURE, SOUND, PLAIN),
        film("hevc-10-bit.mov", 24, TestFilms.picture("384x192", "24000/1001"), SOUND, HEVC_10),
        film(
            "odd-size.webm",
            60,
            TestFilms.picture("385x193", "60000/1001"),
            SOUND,
            "-c:v libvpx-vp9 -deadline realtime -crf 4 -b:v 0"),
        film("fast.mkv", 60, TestFilms.picture("384x192", "120"), SOUND, PLAIN),
        film(
            "variable-rate.mkv",
            30,
            PICTURE,
            SOUND,
            "-vf select='not(between(t,0.3,0.9))' -fps_mode vfr",
            PLAIN),
        film("late-start.mkv", 30, PICTURE, SOUND, "-output_ts_offset 500", PLAIN),
        film("late-start.ts", 30, PICTURE, SOUND, "-output_ts_offset 5000 -bf 2", PLAIN),
        new Film(
            "late-picture.ts",
            30,
            1.3,
            1,
            String.join(" ", "-itsoffset 0.3", PICTURE, SOUND, "-fps_mode passthrough", PLAIN)),
        new Film(
            "late-sound.ts", 30, 1, 1.3, String.join(" ", PICTURE, "-itsoffset 0.3", SOUND, PLAIN)),
        new Film("no-sound.mp4", 30, 1, Double.NaN, PICTURE + " " + PLAIN),
        film(
            "ambisonic.mp4",
            30,
            PICTURE,
            TestFilms.sound("TONE|TONE|0|0", "4.0"),
            "-b:a 512k",
            PLAIN),
        film(
            "ambisonic-and-pair.mkv",
            30,
            PICTURE,
            TestFilms.sound("0|".repeat(9) + "TONE|0", "0x7FF"),
            "-c:a pcm_s16le",
            PLAIN),
        film(
            "surround.mkv",
            30,
            PICTURE,
            TestFilms.sound("TONE|0|0|0|0|0", "5.1"),
            "-c:a flac",
            PLAIN),
        film(
            "top-bottom.mkv",
            30,
            PICTURE,
            SOUND,
            "-vf pad=iw:2*ih:0:0:blue -metadata:s:v stereo_mode=top_bottom",
            PLAIN),
        film(
            "right-left.mkv",
            30,
            PICTURE,
            SOUND,
            "-vf pad=2*iw:ih:iw:0:blue -metadata:s:v stereo_mode=right_left",
            PLAIN),
        film(
            "b-frames.avi",
            30,
            PICTURE,
            SOUND,
            "-bf 3 -c:a pcm_s16le",
            PLAIN.replace("ultra", "very")),
        film(
            "packed-in-the-codec.mkv",
            30,
            PICTURE,
            SOUND,
            "-vf pad=2*iw:ih:0:0:blue -x264-params frame-packing=3",
            PLAIN),
        film(
            "first-is-disabled.mp4",
            30,
            BLUE + "384x192",
            PICTURE,
            SOUND,
            "-map 0 -map 1 -map 2 -disposition:v:0 0 -disposition:v:1 default",
            PLAIN),
        film(
            "two-programs.ts",
            30,
            BLUE + "192x96",
            TestFilms.sound("0|TONE", "stereo"),
            PICTURE,
            SOUND,
            "-map 0 -map 1 -map 2 -map 3 -program st=0:st=1 -program st=2:st=3",
            PLAIN),
        film(
            "two-tracks.mxf",
            30,
            PICTURE,
            TestFilms.sound("TONE", "mono"),
            TestFilms.sound("0", "mono"),
            "-map 0 -map 1 -map 2 -ar 48000 -c:v mpeg2video -q:v 1"),
        film(
            "description-first.ts",
            30,
            PICTURE,
            TestFilms.sound("0|TONE", "stereo"),
            SOUND,
            "-map 0 -map 1 -map 2 -metadata:s:a language=eng -disposition:a:0 visual_impaired",
            PLAIN),
        film(
            "sixteen-channels.mxf",
            30,
            PICTURE,
            TestFilms.sound("TONE" + "|0".repeat(15), "0xFFFF"),
            "-ar 48000 -c:v mpeg2video -q:v 1"),
        film(
            "b-frames.mxf",
            30,
            PICTURE,
            SOUND,
            "-ar 48000 -bf 3 -c:v libx264 -preset veryfast -qp 8 -pix_fmt yuv420p"),
        film(
            "right-track-first.mov",
            30,
            PICTURE,
            TestFilms.sound("0", "FR"),
            TestFilms.sound("TONE", "FL"),
            "-map 0 -map 1 -map 2 -c:a pcm_s16le",
            PLAIN),
        film(
            "short-right-track.mov",
            30,
            PICTURE,
            TestFilms.sound("TONE", "mono"),
            "-t 0.5 " + TestFilms.sound("0", "mono"),
            "-map 0 -map 1 -map 2 -c:a pcm_s16le",
            PLAIN),
        film("not-seekable.avi", 30, PICTURE, SOUND, "-seekable 0 -c:a pcm_s16le", PLAIN),
        film(
            "display-p3.mp4",
            30,
            PICTURE.replace("0xC08040", "0xB78350"),
            SOUND,
            "-vf setparams=color_primaries=smpte432",
            PLAIN),
        film("wide-pixels.mp4", 30, PICTURE, SOUND, "-vf scale=288:192", PLAIN),
        film(
            "full-range-601.mov",
            30,
            PICTURE,
            SOUND,
            "-vf scale=in_color_matrix=bt709:out_color_matrix=bt601:out_range=pc -colorspace smpte170m -color_range pc",
            H264),
        film(
            "hdr-pq.mp4",
            30,
            hdr("0x7B6D50", "0x464646", "0xC0C0C0"),
            SOUND,
            HEVC_10,
            BT2020 + "smpte2084"),
        film(
            "hdr-hlg.mov",
            30,
            hdr("0x99753D", "0x393939", "white"),
            SOUND,
            HEVC_10,
            BT2020 + "arib-std-b67"));
  }

  private static Film film(String name, int frameRate, String... options) {
    return new Film(name, frameRate, 1, 1, String.join(" ", options));
  }

  /** The same light in BT.2100's signals, with white at 203 nits, and a flash of 1,000. */
  private static String hdr(String orange, String grey, String flash) {
    return PICTURE
        .replace("0xC08040", orange)
        .replace("0x404040", grey)
        .replace("white", flash)
        .replace("bt709", "bt2020");
  }

  @ParameterizedTest
  @MethodSource("films")
  void givesTheRightPictureAndSoundAtTheRightTime(Film film) throws IOException {
    check(film, TestFilms.make(folder.resolve(film.name()), film.options()));
  }

  @Test
  void soundStaysInStepWhenItsChannelsChange() throws IOException {
    Path sound =
        TestFilms.join(
            folder.resolve("sound.ac3"),
            TestFilms.make(folder.resolve("a.ac3"), "-f lavfi -i anullsrc=r=48000 -t 0.512"),
            TestFilms.make(
                folder.resolve("b.ac3"),
                TestFilms.sound("TONE|0|0|0|0|0", "5.1").replace("t,1", "t,0.488"),
                "-ar 48000 -t 1"));
    givesTheRightPictureAndSoundAtTheRightTime(
        film("film.ts", 30, PICTURE, "-i " + sound.getFileName(), "-c:a copy", PLAIN));
  }

  @Test
  void anInterlacedPictureMayChangeItsSize() throws IOException {
    String fields = "-flags +ildct+ilme -vf setfield=tff " + PLAIN;
    Path first = TestFilms.make(folder.resolve("a.ts"), PICTURE, "-t 0.5 -s 384x192", fields);
    Path rest =
        TestFilms.make(
            folder.resolve("b.ts"), PICTURE, "-ss 0.5 -output_ts_offset 0.5 -s 192x96", fields);
    check(
        new Film("film.ts", 30, 1, Double.NaN, ""),
        TestFilms.join(folder.resolve("film.ts"), first, rest));
  }

  @Test
  void sixChannelsThatATagCallsAmbisonicAreNotSurround() throws IOException {
    Film film =
        film(
            "film.mp4",
            30,
            PICTURE,
            TestFilms.sound("TONE|TONE|0|0|0|0", "5.1"),
            "-b:a 768k",
            PLAIN);
    Path file = TestFilms.make(folder.resolve(film.name()), film.options());
    ByteBuffer tag =
        ByteBuffer.allocate(36).putShort((short) 0x80).putInt(1).putShort((short) 0).putInt(6);
    IntStream.range(0, 6).forEach(tag::putInt);
    check(film, TestFilms.addToLastTrack(file, "SA3D", tag.array()));
  }

  private void check(Film film, Path file) throws IOException {
    SourceVideo video =
        SourceVideo.probe(file, new FilmLayout(Optional.empty(), Optional.empty(), true));
    assertThat(video.frameRate()).isEqualTo(film.frameRate());
    assertThat(video.seconds()).isEqualTo(2);
    assertThat(
            LadderCalibration.forSource(
                    video.picture().detail(),
                    1,
                    SphereCover.WHOLE,
                    VideoCodec.H264,
                    FilmRates.USUAL,
                    Edition.CURRENT)
                .widths())
        .containsOnly(WIDTH);

    List<ByteBuffer> top = topRows(video);
    assertThat(top).hasSize(2 * film.frameRate());
    // The BT.709 values of the orange, the grey, and white after any tone mapping.
    assertThat(top).allSatisfy(frame -> assertColor(frame, 3, 133, 95, 158));
    assertColor(top.getFirst(), 9, 71, 128, 128);
    assertThat(Byte.toUnsignedInt(top.getLast().get(WIDTH * 16 + 9 * SIDE))).isGreaterThan(220);
    long dark = top.stream().filter(frame -> frame.get(WIDTH * 16 + 9 * SIDE) > 0).count();
    assertThat((double) dark / film.frameRate()).isCloseTo(film.flashS(), within(0.045));

    assertThat(video.sound().isEmpty()).isEqualTo(Double.isNaN(film.toneS()));
    if (video.sound().isPresent()) {
      SoundTrack track =
          SoundTrack.encode(video, video.sound().get(), 0, 2, FilmRates.USUAL, folder);
      List<ByteBuffer> packets = new ArrayList<>(track.packets(0));
      packets.addAll(track.packets(1));
      FloatBuffer samples = TestFilms.samples(folder, packets);
      assertThat(samples.limit()).isEqualTo(2 * 2 * 48_000);
      assertThat(TestFilms.onset(samples, 0)).isCloseTo(film.toneS(), within(0.03));
      assertThat(TestFilms.onset(samples, 1)).isInfinite();
    }
  }

  /** The top row of tiles in each frame. */
  private List<ByteBuffer> topRows(SourceVideo video) throws IOException {
    List<ByteBuffer> frames = new ArrayList<>();
    video.picture().writeTables(folder);
    int bytes = RawSecond.stripBytes(WIDTH);
    try (SourceDecoder decoder = SourceDecoder.from(0, video, WIDTH, folder)) {
      for (Optional<RawSecond> next = decoder.next(); next.isPresent(); next = decoder.next()) {
        ByteBuffer row = ByteBuffer.wrap(Files.readAllBytes(next.get().file(0)));
        for (int at = 0; at < row.limit(); at += bytes) {
          frames.add(row.slice(at, bytes));
        }
      }
      assertThat(decoder.confirm()).isEmpty();
    }
    return frames;
  }

  private static void assertColor(ByteBuffer strip, int column, int y, int u, int v) {
    int chroma = WIDTH * SIDE + WIDTH / 2 * 8 + column * SIDE / 2;
    int[] places = {WIDTH * 16 + column * SIDE, chroma, chroma + WIDTH * SIDE / 4};
    int[] wanted = {y, u, v};
    for (int plane = 0; plane < 3; plane++) {
      assertThat(Byte.toUnsignedInt(strip.get(places[plane])))
          .as("plane %d", plane)
          .isCloseTo(wanted[plane], within(3));
    }
  }
}
