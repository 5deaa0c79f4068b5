package com.lumendome.packager;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.host.files.Folders;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.plain.PlainLadder;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.packager.correct.Correction;
import com.lumendome.packager.correct.Cut;
import com.lumendome.packager.correct.PlainCorrection;
import com.lumendome.packager.correct.SourceShow;
import com.lumendome.packager.encode.PlainOutput;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.TestFilms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainRenditionTest {
  private static final int WIDTH = 192;

  /** Each frame is 2 brighter than the last. */
  private static final String NUMBERED = "color=s=192x96:r=%d:d=%d,geq=lum=20+2*N:cb=128:cr=128";

  @TempDir Path folder;
  private FolderStorage shows;
  private VideoShow film;

  @BeforeEach
  void start() {
    TestFilms.assumeFfmpeg();
    shows = new FolderStorage(folder.resolve("shows"));
  }

  @ParameterizedTest
  @CsvSource({"1, 13, '0-4,8-'", "2, 9, 0-7", "3, 9, 4-5", "8, 12, '0-4,8-11'"})
  void everyFrameIsThereInOrderAndInStepAlsoAfterACut(int rate, int seconds, String kept)
      throws IOException {
    StoredCopy show = publish(NUMBERED.formatted(rate, seconds), seconds);
    assertPlays(show, rate, Cut.none(seconds));

    Cut cut = Cut.parse(kept, seconds);
    StoredCopy shorter = correct(show, "encore", cut);
    new PlainCorrection(show, cut).addTo(shorter, false, shows, shorter.folder() + "/.work");

    assertPlays(shorter, rate, cut);
  }

  @Test
  void aGrainyFilmKeepsItsRateAndGivesTheSameBytesWhichMendAnyDamage() throws IOException {
    StoredCopy show = publish("testsrc2=s=384x192:r=10:d=8,noise=alls=40:allf=t", 8);
    PlainLadder first = new PlainFolder(show).checked().orElseThrow();
    assertThat(first.rungs()).allSatisfy(it -> assertThat(it.meanBps()).isLessThan(550_000));

    Files.write(fileOf(show, "384-1.m4s"), new byte[100]);
    assertThat(new PlainFolder(show).checked()).isEmpty();
    new PlainRendition(film).addTo(shows, show.folder(), 8);

    assertThat(new PlainFolder(show).checked()).contains(first);
  }

  @Test
  void aSegmentThatCannotBeWrittenFailsTheRendition() throws IOException {
    StoredCopy show = publish(NUMBERED.formatted(2, 8), 8);
    Files.createDirectories(shows.path().resolve("work/plain/192-0.m4s/in-the-way"));
    StoredCopy other = new StoredCopy(shows, "other");
    Files.createDirectory(shows.path().resolve("other"));

    try (PlainOutput output = new PlainOutput(shows, "work", 8, 2, false)) {
      assertThatThrownBy(
              () -> {
                output.begin(WIDTH, show.read("plain/192-init.mp4"));
                output.add(WIDTH, show.read("plain/192-0.m4s"));
                output.add(WIDTH, show.read("plain/192-1.m4s"));
                output.finishIn(other);
              })
          .hasMessageContaining("192-0.m4s");
    }
    assertThat(new PlainFolder(other).ladder()).isEmpty();
  }

  @Test
  void aRetitlingFailsIfItsSourceGoesMeanwhile() throws IOException {
    StoredCopy show = publish(NUMBERED.formatted(2, 4), 4);
    PlainCorrection rendition = new PlainCorrection(show, Cut.none(4));
    StoredCopy retitled = correct(show, "finale", Cut.none(4));

    Folders.delete(shows.path().resolve(show.folder()));

    assertThatThrownBy(() -> rendition.addTo(retitled, true, shows, "work"))
        .isInstanceOf(IOException.class);
  }

  private StoredCopy publish(String picture, int seconds) throws IOException {
    Path file =
        TestFilms.make(
            folder.resolve("film.mkv"),
            "-f lavfi -i " + picture,
            "-f lavfi -i sine=r=48000:d=" + seconds,
            TestFilms.H264,
            "-pix_fmt yuv420p -c:a flac");
    film = new VideoShow("encore", file, _ -> {});
    String id = new Publisher(shows.path()).publish(film, _ -> {}).id().toString();
    new PlainRendition(film).addTo(shows, id, seconds);
    return new StoredCopy(shows, id);
  }

  private StoredCopy correct(StoredCopy show, String title, Cut cut) throws IOException {
    Correction maker =
        new Correction(SourceShow.of(show), title, cut, Optional.empty(), Optional.empty());
    return new StoredCopy(
        shows, new Publisher(shows.path()).publish(maker, _ -> {}).id().toString());
  }

  private Path fileOf(StoredCopy show, String name) {
    return shows.path().resolve(show.folder() + "/plain/" + name);
  }

  private void assertPlays(StoredCopy show, int rate, Cut cut) throws IOException {
    assertThat(new PlainFolder(show).checked().orElseThrow().seconds()).isEqualTo(cut.seconds());
    Path all = Files.write(folder.resolve("all.mp4"), show.read("plain/192-init.mp4"));
    for (int segment = 0; segment * 4 < cut.seconds(); segment++) {
      Files.write(all, show.read("plain/192-" + segment + ".m4s"), StandardOpenOption.APPEND);
    }
    byte[] luma = TestFilms.luma(folder, "-xerror -i all.mp4", "scale=2:2,format=yuv420p");
    List<Double> times = times(all, "v");
    assertThat(times).hasSize(rate * cut.seconds());
    // AAC begins with a frame of silence.
    double soundStartS = times(all, "a").get(1);
    IntStream.range(0, times.size())
        .forEach(
            frame -> {
              int number = cut.sourceOf(frame / rate) * rate + frame % rate;
              assertThat(luma[4 * frame] & 0xFF).isCloseTo(20 + 2 * number, within(3));
              assertThat(times.get(frame) - soundStartS)
                  .isCloseTo((double) frame / rate, within(0.03));
            });
  }

  private static List<Double> times(Path file, String kind) throws IOException {
    return Ffmpeg.ffprobe()
        .options("-select_streams %s -show_entries frame=pts_time -of default=nw=1:nk=1", kind)
        .input(file)
        .ask()
        .lines()
        .map(Double::valueOf)
        .toList();
  }
}
