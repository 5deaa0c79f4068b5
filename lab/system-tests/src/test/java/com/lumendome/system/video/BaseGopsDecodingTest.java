package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.FilmPart;
import com.lumendome.packager.JoinedShow;
import com.lumendome.packager.PartStore;
import com.lumendome.packager.VideoShow;
import com.lumendome.player.decode.DecodePlan;
import com.lumendome.player.decode.DecodeSchedule;
import com.lumendome.player.decode.DecoderInput;
import com.lumendome.player.decode.DecoderLimits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The packager's base layer, through the player's schedule and ffmpeg. */
class BaseGopsDecodingTest {
  /** With the sound. {@link SimulatedGopsTest} starts at the end of such a GOP. */
  static final int MOST_GOP_BYTES = 170_000;

  private static final int WIDTH = 192;
  private static final int PICTURE_BYTES = WIDTH * WIDTH / 2 * 3 / 2;

  @TempDir Path folder;

  private record Clip(int segment, List<ByteBuffer> frames) {}

  /** Five seconds of a still and grainy picture, in which frame n has a white dot at x = n. */
  private Path stillFilm(int rate) throws Exception {
    TinyFilms.make(
        folder,
        "-f lavfi -i color=0x404040:s=192x96:r=%d:d=5,noise=alls=40,geq=lum='if(lt(Y,8),if(eq(X,N),235,16),p(X,Y))':cb=128:cr=128 -qp 0 film.mp4"
            .formatted(rate));
    return folder.resolve("film.mp4");
  }

  @ParameterizedTest
  @CsvSource({"30, 6", "25, 5", "9, 3", "7, 1"})
  void afterASeekIntoAGopEveryPictureIsItsOwnFrame(int rate, int group) throws Exception {
    Path shows = folder.resolve("shows");
    VideoShow maker = new VideoShow("a", stillFilm(rate), OptionalInt.of(10), _ -> {});
    Manifest manifest = new Publisher(shows).publish(maker, _ -> {});
    VideoFormat format = Objects.requireNonNull(manifest.video());
    assertThat(format.baseGops()).isEqualTo(new BaseGops(4, 5, group));

    DecodePlan plan = new DecodePlan(DecoderLimits.DEFAULT, format);
    DecodeSchedule<Clip> schedule = new DecodeSchedule<>(plan);
    DecoderInput<Clip> input = new DecoderInput<>(schedule, plan, 0, Clip::frames);
    ShowFolder show = new FolderStorage(shows).folder(manifest.id());
    List<ByteBuffer> stored = new ArrayList<>();
    for (int segment = 0; segment < 10; segment++) {
      ByteBuffer pack = ByteBuffer.wrap(Files.readAllBytes(show.pack(segment, Grid.BASE_LEVEL)));
      stored.addAll(Chunks.split(pack, rate));
      schedule.add(segment, 0, Grid.BASE_LEVEL, new Clip(segment, Chunks.split(pack, rate)));
    }
    List<ByteBuffer> stream = new ArrayList<>();
    List<Integer> numbers = new ArrayList<>();
    for (int due = 3 * rate + 4; due < 10 * rate; due++) {
      schedule.follow(Math.ceilDiv(due * Grid.SEGMENT_US, rate), new float[Grid.TILES], false);
      for (DecoderInput.Unit<Clip> unit; (unit = input.next(0, _ -> {})) != null; ) {
        stream.add(unit.bytes());
        numbers.add(unit.turn().clip().segment() * rate + unit.turn().frame());
      }
      assertThat(numbers).contains(due);
    }

    byte[] plain = new FfmpegDecoder(folder).planes(stored);
    byte[] played = new FfmpegDecoder(folder).planes(stream);
    assertThat(played.length).isEqualTo(stream.size() * PICTURE_BYTES);
    for (int i = 0; i < stream.size(); i++) {
      assertThat(dot(picture(played, i))).isEqualTo(numbers.get(i) % (5 * rate));
      assertThat(Arrays.equals(picture(played, i), picture(plain, numbers.get(i)))).isTrue();
    }
  }

  @Test
  void partsThatShareAGopJoinIntoTheShowOfOneMachine() throws Exception {
    VideoShow maker = new VideoShow("a", stillFilm(6), _ -> {});
    PartStore parts = new PartStore(Files.createDirectory(folder.resolve("parts")), maker);
    for (int part = 1; part <= 3; part++) {
      parts.make(new FilmPart(part, 3), (_, _) -> {});
    }
    List<String> notes = new ArrayList<>();
    Manifest joined =
        new Publisher(folder.resolve("joined"))
            .publish(new JoinedShow(parts, 3, notes::add), _ -> {});

    assertThat(notes).isEmpty();
    assertThat(joined.baseKeyOf(3)).isZero();
    assertThat(joined).isEqualTo(new Publisher(folder.resolve("whole")).publish(maker, _ -> {}));
  }

  @Test
  void aFilmThatChangesAllTheTimeHasAKeyFrameInEverySecond()
      throws IOException, InterruptedException {
    TinyFilms.make(
        folder, "-f lavfi -i color=gray:s=192x96:r=30:d=2,noise=alls=80:allf=t -qp 0 film.mp4");
    VideoShow maker = new VideoShow("a", folder.resolve("film.mp4"), _ -> {});
    Manifest manifest = new Publisher(folder.resolve("shows")).publish(maker, _ -> {});

    assertThat(manifest.baseKeyOf(1)).isOne();
    assertThat(manifest.bitrates().baseBytes()).isLessThanOrEqualTo(150_000);
  }

  @Test
  void aWildSecondOfAStillFilmDoesNotMakeItsGopTooLargeForAStart() throws Exception {
    TinyFilms.make(
        folder,
        "-f lavfi -i color=gray:s=384x192:r=10:d=8,noise=alls=40,noise=alls=99:allf=t:enable='gte(t,7)' -f lavfi -i sine=d=8 -qp 0 film.mp4");
    VideoShow maker = new VideoShow("a", folder.resolve("film.mp4"), _ -> {});
    Path shows = folder.resolve("shows");
    Manifest manifest = new Publisher(shows).publish(maker, _ -> {});

    ShowFolder show = new FolderStorage(shows).folder(manifest.id());
    long gopBytes = 0;
    for (int segment = 4; segment < 8; segment++) {
      gopBytes += Files.size(show.pack(segment, Grid.BASE_LEVEL));
    }
    assertThat(manifest.baseKeyOf(7)).isEqualTo(4);
    assertThat(gopBytes).isLessThanOrEqualTo(MOST_GOP_BYTES);
  }

  private static int dot(byte[] picture) {
    return IntStream.range(0, WIDTH)
        .boxed()
        .max(Comparator.comparingInt(x -> picture[4 * WIDTH + x] & 0xff))
        .orElseThrow();
  }

  private static byte[] picture(byte[] all, int number) {
    return Arrays.copyOfRange(all, number * PICTURE_BYTES, (number + 1) * PICTURE_BYTES);
  }
}
