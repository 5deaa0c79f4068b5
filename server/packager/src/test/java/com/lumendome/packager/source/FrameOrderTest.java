package com.lumendome.packager.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The show has the film's frames, each once, wherever their times lie between its own. */
class FrameOrderTest {
  private static final int WIDTH = 384;
  private static final int KEY_AND_LENGTH_BYTES = 20;

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "film.mkv, 24, 1, -c:a aac",
    "film.mkv, 120, 2, -c:a aac",
    "film.mkv, 60, 1, -c:a libmp3lame -ar 44100",
    "jitter.mp4, 30, 1, '-vf settb=AVTB,setpts=PTS+(0.5+0.1*mod(N\\,2)-0.05)/30/TB"
        + " -fps_mode passthrough -enc_time_base 1/90000 -c:a aac'",
    "film.mxf, 25, 1, -preset veryfast -bf 3 -qp 1"
  })
  void noFrameIsLostOrRepeated(String name, int rate, int step, String options) throws IOException {
    TestFilms.assumeFfmpeg();
    Path film =
        TestFilms.make(
            folder.resolve(name),
            counting(rate),
            "-f lavfi -i sine=r=48000:d=2.5 -c:v libx264 -preset ultrafast -qp 1",
            options);

    // The first frame is held from the start of the sound, and the last to the end of a second.
    List<Integer> frames = numbers(SourceVideo.probe(film));
    List<Integer> inner =
        frames.subList(frames.lastIndexOf(frames.getFirst()) + 1, frames.indexOf(frames.getLast()));
    assertThat(inner.size()).as("%s", frames).isGreaterThanOrEqualTo(54 / step - 2);
    assertThat(IntStream.range(1, inner.size()).map(i -> inner.get(i) - inner.get(i - 1)))
        .as("the steps of %s", frames)
        .containsOnly(step);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mpeg2video -q:v 1 -g 1", "libx264 -preset veryfast -bf 3 -qp 1 -g 10"})
  void framesAfterADamagedStretchOfAnMxfKeepTheirPlaces(String codec) throws IOException {
    TestFilms.assumeFfmpeg();
    Path film =
        TestFilms.make(
            folder.resolve("film.mxf"), counting(25), "-c:v", codec, "-fps_mode passthrough");
    String[] packets =
        Ffmpeg.ffprobe()
            .options("-show_entries packet=size,pos -of csv=p=0")
            .input(film)
            .ask()
            .split("\\s+", -1);
    byte[] bytes = Files.readAllBytes(film);
    for (int frame = 20; frame < 30; frame++) {
      String[] fields = packets[frame].split(",", -1);
      int from = Integer.parseInt(fields[1]) + KEY_AND_LENGTH_BYTES;
      Arrays.fill(bytes, from, from + Integer.parseInt(fields[0]), (byte) 0);
    }
    Files.write(film, bytes);

    assertThat(numbers(SourceVideo.probe(film)).subList(40, 54))
        .isEqualTo(IntStream.range(40, 54).boxed().toList());
  }

  /** Frame n has the brightness 16 + 4n, so that coding does not change its number. */
  private static String counting(int rate) {
    return "-f lavfi -i color=s=384x192:r=%d,trim=end_frame=54,format=yuv420p,geq=16+4*N:128:128"
        .formatted(rate);
  }

  private List<Integer> numbers(SourceVideo video) throws IOException {
    List<Integer> numbers = new ArrayList<>();
    try (SourceDecoder decoder = SourceDecoder.from(0, video, WIDTH, folder)) {
      for (Optional<RawSecond> next = decoder.next(); next.isPresent(); next = decoder.next()) {
        byte[] row = Files.readAllBytes(next.get().file(0));
        for (int at = 0; at < row.length; at += RawSecond.stripBytes(WIDTH)) {
          numbers.add(Math.round((Byte.toUnsignedInt(row[at]) - 16) / 4f));
        }
      }
    }
    return numbers;
  }

  @Test
  void aShortTransportStreamWithOneKeyFrameCanBeSampled(@TempDir Path work) throws IOException {
    Path film =
        TestFilms.make(
            work.resolve("film.ts"),
            "-f lavfi -i testsrc2=192x96:r=5:d=4 -f lavfi -i sine=d=4 -c:v libx264 -c:a aac");

    assertThat(SourceDecoder.sample(SourceVideo.probe(film), 192, work, 0)).isPresent();
  }
}
