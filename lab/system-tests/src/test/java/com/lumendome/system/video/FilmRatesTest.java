package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.media.Chunks;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.system.cluster.InProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rates that {@code publish} takes, and the levels that it prints. */
class FilmRatesTest {
  private static final int FRAMES = 10;

  @TempDir Path folder;

  @BeforeEach
  void makeANoisyFilm() throws Exception {
    InProcess.init(folder);
    TinyFilms.make(
        folder,
        "-f lavfi -i color=gray:s=576x288:r=10:d=1,noise=alls=80:allf=t -f lavfi -i sine=d=1 -qp 10 film.mp4");
  }

  @Test
  void eachRateHoldsAndMakesAShowOfItsOwn() throws IOException {
    ShowFolder usual = show(publish(0));
    String said = publish(0, "--base-kbps=600", "--top-kbps=5000", "--sound-kbps=256");
    ShowFolder chosen = show(said);

    assertThat(soundPackets(usual)).allMatch(packet -> packet.remaining() == 400);
    assertThat(soundPackets(chosen)).allMatch(packet -> packet.remaining() == 640);
    assertThat(kbps(chosen, 0) - 256).isBetween(450.0, 660.0);
    assertThat(kbps(chosen, 5)).isBetween(4_000.0, 5_500.0);
    assertThat(kbps(usual, 5)).isGreaterThan(8_000);
    assertThat(IntStream.range(1, Grid.LEVELS).mapToObj(level -> kbps(chosen, level)).toList())
        .isSorted();

    List<String> top =
        List.of(
            said.lines()
                .filter(it -> it.startsWith("  5 "))
                .findAny()
                .orElseThrow()
                .strip()
                .split(" +"));
    SegmentIndex index = chosen.readIndex(0);
    assertThat(top.get(1)).isEqualTo("576");
    assertThat(Double.parseDouble(top.get(2))).isCloseTo(kbps(chosen, 5), within(8.0));
    // The noise is the same everywhere.
    assertThat(Double.parseDouble(top.get(3)))
        .isCloseTo(Grid.psnrDb(index.mse(30, 5)), within(1.0));
  }

  @Test
  void aRateOutOfRangeIsRefusedBeforeAnyWork() {
    assertThat(publish(2, "--sound-kbps=512")).contains("the sound must be 64 to 510 kbps");
    assertThat(publish(2, "--sound-kbps=161")).contains("even");
    assertThat(publish(2, "--base-kbps=0")).contains("the base layer must be");
    assertThat(publish(2, "--top-kbps=80")).contains("the top level must be");
    assertThat(
            InProcess.lumen(folder.resolve("cluster.yaml"), 2, "publish", "a", "--top-kbps=9000"))
        .contains("goes only with --video");
  }

  private static List<ByteBuffer> soundPackets(ShowFolder show) throws IOException {
    ByteBuffer pack = ByteBuffer.wrap(Files.readAllBytes(show.pack(0, 0)));
    return Chunks.split(pack, FRAMES + 50).subList(FRAMES, FRAMES + 50);
  }

  private static double kbps(ShowFolder show, int level) {
    return show.pack(0, level).toFile().length() / 125.0;
  }

  private ShowFolder show(String said) {
    return new ShowFolder(folder.resolve("shows", said.lines().toList().getLast()));
  }

  private String publish(int status, String... options) {
    Stream<String> words = Stream.of("encore", "--video=" + folder.resolve("film.mp4"));
    return InProcess.lumen(
        folder.resolve("cluster.yaml"),
        status,
        "publish",
        Stream.concat(words, Stream.of(options)).toArray(String[]::new));
  }
}
