package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lumendome.media.Grid;
import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code lumen compare} on noisy films with sound, for one viewer at a site of 1.2 Mbps. Tiles are
 * slow to make, so the film of 5 s comes with a made-up table, and only one of 1 s is published.
 */
@Timeout(240)
@TestMethodOrder(MethodOrderer.MethodName.class) // So the suite keeps them with their one set-up.
class UntiledRivalIT {
  private static final int SECONDS = 5;
  private static final String FILM =
      "-f lavfi -i testsrc2=192x96:r=12,noise=alls=20:allf=t%s -f lavfi -i sine -t %s -qp 0 -preset ultrafast %s";

  private static final String AGAINST_UNTILED = "lumen,untiled";

  @TempDir static Path folder;
  private static String first;

  @BeforeAll
  static void compareOnce() throws Exception {
    TinyFilms.make(folder, FILM.formatted("", SECONDS, "film.mkv"));
    Files.writeString(folder.resolve("head.csv"), "t_ms,yaw_deg,pitch_deg\n0,0,0\n9000,90,0\n");
    Files.writeString(
        folder.resolve("viewers.csv"),
        """
        viewer,site,show,join_s,start_s,watch_s,link_mbps,rtt_ms,trace
        ann,s1,film,0,0,9,50,20,head.csv
        """);
    Files.write(folder.resolve("flawless.csv"), flawlessTable(SECONDS * Grid.LEVELS * Grid.TILES));
    first = compare("first", AGAINST_UNTILED, "video: film.mkv, tiles: flawless.csv", 0);
  }

  @Test
  void theRivalHasLongGopsBFramesAndAViewersShareOfTheLinkLessItsSound() throws Exception {
    Files.copy(stream(), folder.resolve("types.h264"));
    TinyFilms.make(
        folder, "-i types.h264 -vf select=key,metadata=add:k:1,metadata=print:file=keys -f null -");
    TinyFilms.make(
        folder,
        "-i types.h264 -vf select=eq(pict_type\\,B),metadata=add:k:1,metadata=print:file=bs -f null -");

    assertThat(Files.readAllLines(folder.resolve("keys")))
        .filteredOn(it -> it.startsWith("frame"))
        .hasSize(2);
    assertThat(folder.resolve("bs")).isNotEmptyFile();
    assertThat(first).contains("192 wide, 0.96 Mbps of picture");
    assertThat(Files.size(stream()) * 8.0 / SECONDS).isCloseTo(0.96e6, withinPercentage(15));
  }

  @Test
  void aCellsScoresAreThoseThatFfmpegGivesThatPartOfThatSecond() throws Exception {
    Files.copy(stream(), folder.resolve("whole.h264"));
    String tile15OfSecond1 = "settb=1/12,setpts=N,trim=1:2,crop=16:16:48:16";
    TinyFilms.make(
        folder,
        "-cpuflags 0 -i whole.h264 -i film.mkv -lavfi [0]%1$s[a];[1:v]%1$s,split[b][c];[a][b]psnr=f=psnr[d];[d][c]ssim=f=ssim -an -f null -"
            .formatted(tile15OfSecond1));
    List<String[]> cells =
        Files.readAllLines(scoresOfTheStream()).stream()
            .skip(1)
            .map(it -> it.split(",", -1))
            .toList();

    String[] cell = cells.get(Grid.TILES + 15);
    assertThat(Double.parseDouble(cell[0]))
        .isCloseTo(Grid.psnrDb(meanIn("psnr", "mse_y:")), within(0.02));
    assertThat(Double.parseDouble(cell[1])).isCloseTo(meanIn("ssim", "All:"), within(1e-6));
    // The film is about as hard everywhere, and its rate is within one rate factor of this stream.
    assertThat(Double.parseDouble(row(first, "untiled").get(4)))
        .isCloseTo(mean(cells.stream().map(it -> Double.parseDouble(it[0]))), within(1.2));
  }

  @Test
  void aTableIsPlayedAsItIsAndTheRivalIsEncodedOnce() throws Exception {
    String again = compare("again", AGAINST_UNTILED, "video: film.mkv, tiles: flawless.csv", 0);

    assertThat(row(first.substring(first.indexOf("The picture on")), "lumen"))
        .containsExactly("lumen", "59.00", "59.00", "59.00", "59.00", "-", "-");
    assertThat(first).containsPattern("lumen +<= 1.00 x").contains("Encoding the untiled");
    assertThat(again).doesNotContain("Encoding the untiled");
    assertThat(row(again, "untiled")).isEqualTo(row(first, "untiled"));

    Files.write(folder.resolve("cut.csv"), flawlessTable(499));
    assertThat(compare("cut", "lumen", "video: film.mkv, tiles: cut.csv", 2))
        .contains("it ends before second 1, level 0, tile 67");
  }

  @Test
  void aFilmsTablePlaysAsTheFilmDidAndItsShowIsRefusedForAnotherFilm() throws Exception {
    TinyFilms.make(folder, FILM.formatted("", 1, "short.mkv"));
    TinyFilms.make(folder, FILM.formatted(",hflip", 1, "other.mkv"));

    assertThat(compare("film", "lumen", "video: short.mkv", 0)).contains("Publishing", "Measuring");
    assertThat(compare("table", "lumen", "video: short.mkv, tiles: film/compare-tiles.csv", 0))
        .doesNotContain("Publishing", "Measuring");
    assertThat(folder.resolve("table/compare.json"))
        .hasSameTextualContentAs(folder.resolve("film/compare.json"))
        .content()
        .contains("MEAN_SSIM");

    Path show = inCache("manifest").findFirst().orElseThrow().getParent();
    assertThat(compare("other", "lumen", "video: other.mkv, tiles: " + show, 2))
        .contains("is not a show of", "and its index says");
  }

  private static List<String> flawlessTable(int rows) {
    Stream<String> tiles =
        IntStream.range(0, rows)
            .mapToObj(
                i ->
                    "%s,%s,%s,300,59"
                        .formatted(
                            i / (Grid.LEVELS * Grid.TILES),
                            i / Grid.TILES % Grid.LEVELS,
                            i % Grid.TILES));
    return Stream.concat(Stream.of("second,level,tile,bytes,psnr_db"), tiles).toList();
  }

  private static String compare(String name, String policies, String film, int status)
      throws Exception {
    Files.writeString(
        folder.resolve(name + ".yaml"),
        "{name: film, seed: 1, duration_s: 9, viewers: viewers.csv, sites: [{id: s1, link_mbps: 1.2}], shows: [{id: film, seconds: 9, %s}]}"
            .formatted(film));
    return Launched.lumen(
            folder,
            "compare",
            name + ".yaml",
            "--policy=" + policies,
            "--link-scales=1",
            "--out=" + name)
        .exitsWith(status);
  }

  private static Path stream() {
    Matcher line = Pattern.compile("The untiled stream: (.*)").matcher(first);
    assertThat(line.find()).as(first).isTrue();
    return Path.of(line.group(1));
  }

  private static Path scoresOfTheStream() throws IOException {
    for (Path scores : inCache("scores.csv").toList()) {
      Path link = scores.resolveSibling("stream");
      if (Files.exists(link) && Files.isSameFile(link, stream())) {
        return scores;
      }
    }
    throw new AssertionError("the stream was not measured");
  }

  private static Stream<Path> inCache(String name) throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("cache"))) {
      return files.filter(file -> file.endsWith(name)).toList().stream();
    }
  }

  private static List<String> row(String text, String policy) {
    return text.lines()
        .map(line -> List.of(line.strip().split(" +", -1)))
        .filter(cells -> cells.getFirst().equals(policy))
        .findFirst()
        .orElseThrow();
  }

  private static double meanIn(String log, String label) throws IOException {
    return mean(
        Pattern.compile(label + "([0-9.]+)")
            .matcher(Files.readString(folder.resolve(log)))
            .results()
            .map(match -> Double.parseDouble(match.group(1))));
  }

  private static double mean(Stream<Double> values) {
    return values.mapToDouble(it -> it).average().orElseThrow();
  }
}
