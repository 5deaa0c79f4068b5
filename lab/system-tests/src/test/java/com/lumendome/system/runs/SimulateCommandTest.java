package com.lumendome.system.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.lumendome.cli.Lumen;
import com.lumendome.cli.common.ExitStatus;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Document;

/** {@code lumen simulate} and {@code lumen compare}, as a user types them. */
class SimulateCommandTest {
  private final StringWriter said = new StringWriter();

  @TempDir Path folder;

  @BeforeEach
  void writeScenario() throws IOException {
    Files.writeString(
        folder.resolve("s.yaml"), "name: s\nseed: 1\nduration_s: 8\ngenerate: {viewers: 8}\n");
  }

  @Test
  void aSimulatedRunCanBeCheckedAgain() {
    assertThat(lumen("simulate @s.yaml --out @out --link-scale 2")).isZero();
    assertThat(said.toString()).contains("8 viewers", "link scale 2", "Every promise held.");
    assertThat(folder.resolve("out/report.json")).content().contains("\"mode\" : \"simulate\"");
    assertThat(lumen("check @out")).isZero();
  }

  /** Two players of one viewer that share no clock may have held grants at once. */
  @Test
  void aRecordThatLeavesACaseUndecidedIsIncomplete() throws IOException {
    assertThat(lumen("simulate @s.yaml --out @out")).isZero();
    Path record = folder.resolve("out/record");
    String run = Files.readString(record.resolve("run.txt"));
    String site = run.lines().filter(it -> it.startsWith("site ")).findFirst().orElseThrow();
    String[] player = firstPlayer(record);
    String id = site.split(" ", -1)[1];
    Files.writeString(record.resolve("run.txt"), run.replace("players 8", "players 9"));
    Files.writeString(
        record.resolve("other.site"),
        "lumen-record 1\nsite %s a\ntick 0 25000 0\ngrant 1 %s 1\nend\n".formatted(id, player[1]));
    Files.writeString(
        record.resolve("other.viewers"),
        """
        lumen-record 1
        @ twin
        player %s %s 50 20 elsewhere
        clock 0 0
        start 0 2000000 0
        dial 0 0 %s
        welcome 10 0 %3$s a
        beat 20 0 10 0 5
        grant 20 0 1 0 25000 1
        leave 30
        """
            .formatted(player[1], player[2], id));
    assertThat(lumen("check @out")).as("%s", said).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(said.toString()).contains("No promise was broken, but some cases are undecided.");
  }

  private static String[] firstPlayer(Path record) throws IOException {
    return Files.readAllLines(record.resolve("lane0.viewers")).get(2).split(" ", -1);
  }

  @Test
  void aLinkTooSmallForTheBaseLayerBreaksAPromise() {
    assertThat(lumen("simulate @s.yaml --out @out --link-scale 0.1"))
        .isEqualTo(ExitStatus.PROMISE_BROKEN);
  }

  @Test
  void aSingleRandomScheduleKeepsItsRecord() {
    assertThat(lumen("simulate --random 1 --seed 4 --out @out")).isZero();
    assertThat(lumen("check @out/seed-4")).isZero();
    assertThat(
            lumen(
                "simulate --schedules @out/seed-4/schedule.json --draws 2 --baseline @out/failures.json --out @again"))
        .isZero();
    assertThat(said.toString())
        .containsPattern("all +2 +1\\s")
        .containsPattern("stall in mid-play +0 +0");
  }

  @Test
  void compareWritesItsPage() {
    assertThat(lumen("compare @s.yaml --out @out --policies lumen,flare --link-scales 2")).isZero();
    assertThat(said.toString()).contains("Against lumen", "flare");
    assertThat(folder.resolve("out/compare.html")).isNotEmptyFile();
  }

  @Test
  void compareWritesPlotsAndARowForEachViewerOfEachSeed() throws Exception {
    assertThat(
            lumen(
                "compare @s.yaml --out @out --policy lumen --policy oracle+flare --seeds 2 --link-scales 1"))
        .isZero();

    assertThat(said.toString()).contains("the mean of 2 seeds", "gap: deviation");
    List<String> runs = Files.readAllLines(folder.resolve("out/compare.csv"));
    List<String> viewers = Files.readAllLines(folder.resolve("out/compare-viewers.csv"));
    assertThat(runs).hasSize(1 + 2 * 2);
    assertThat(viewers).hasSize(1 + 2 * 2 * 8);
    double secondsDb = 0;
    int seconds = 0;
    for (String row :
        viewers.stream().filter(row -> row.startsWith("oracle+flare,1.0,2,")).toList()) {
      String[] cells = row.split(",", -1);
      seconds += Integer.parseInt(cells[7]);
      secondsDb += Integer.parseInt(cells[7]) * Double.parseDouble(cells[8]);
    }
    assertThat(secondsDb / seconds)
        .isCloseTo(Double.parseDouble(runs.getLast().split(",", -1)[4]), within(0.02));
    for (String plot : List.of("link-worst5", "link-mean", "distribution", "timeline")) {
      File svg = folder.resolve("out/compare-" + plot + ".svg").toFile();
      Document drawn = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(svg);
      assertThat(drawn.getDocumentElement().getTextContent()).contains("oracle+flare", "dB");
    }
  }

  @Test
  void aMixOfOnePolicyWithItselfIsThatPolicyAndAnyOtherMixDiffers() throws IOException {
    assertThat(
            lumen(
                "compare @s.yaml --out @out --link-scales 1 --policy dragonfly,dragonfly+dragonfly,lumen+dragonfly,dragonfly+lumen,lumen+sphere"))
        .isZero();

    List<String> figures =
        Files.readAllLines(folder.resolve("out/compare.csv")).stream()
            .skip(1)
            .map(row -> row.substring(row.indexOf(',')))
            .toList();
    assertThat(figures.get(1)).isEqualTo(figures.getFirst());
    assertThat(figures.subList(1, 5))
        .doesNotHaveDuplicates()
        .allMatch(
            row -> Double.parseDouble(row.split(",", -1)[4]) > 32, "sharper than the base layer");
  }

  @Test
  void eachSeedIsCheckedInAFolderOfItsOwn() throws IOException {
    assertThat(lumen("simulate @s.yaml --out @out --seeds 2")).isZero();
    assertThat(lumen("simulate @s.yaml --out @first")).isZero();

    assertThat(said.toString()).contains("over 2 seeds", "deviation");
    assertThat(folder.resolve("out/seed-1/report.json"))
        .hasSameTextualContentAs(folder.resolve("first/report.json"));
    assertThat(folder.resolve("out/seed-2/report.json")).content().contains("\"seed\" : 2");
    assertThat(lumen("check @out/seed-2")).isZero();
  }

  @Test
  void aClusterFileSaysWhetherAnAudienceFits() throws IOException {
    assertThat(lumen("init @club --sites 2")).isZero();
    Path cluster = folder.resolve("club/cluster.yaml");

    assertThat(lumen("simulate @s.yaml --out @out --cluster @club/cluster.yaml")).isZero();
    assertThat(said.toString()).contains("The audience fits").containsPattern("s2 +4 ");

    Files.writeString(
        cluster,
        Files.readString(cluster).replace("link_mbps: 10000", "link_mbps: 10000\n    capacity: 1"));
    lumen("simulate @s.yaml --out @out --cluster @club/cluster.yaml");
    assertThat(said.toString()).contains("The audience does not fit");

    Files.writeString(
        folder.resolve("s.yaml"), "{name: s, seed: 1, duration_s: 8, generate: {sites: 3}}");
    assertThat(lumen("simulate @s.yaml --out @out --cluster @club/cluster.yaml"))
        .isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(said.toString()).contains("'sites' does not go with --cluster");
  }

  @Test
  void accuracyRanksTheOracleAboveThePredictorAndThatAboveNoPrediction() {
    assertThat(lumen("accuracy @s.yaml --policy lumen,oracle")).isZero();

    List<Double> at250Ms =
        Pattern.compile("(?m)^  .*? (\\d\\.\\d{5}) ")
            .matcher(said.toString())
            .results()
            .map(row -> Double.valueOf(row.group(1)))
            .toList();
    assertThat(at250Ms)
        .hasSize(3)
        .doesNotHaveDuplicates()
        .isSortedAccordingTo(Comparator.reverseOrder());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          simulate --out @out                             | either a scenario file or --random
          simulate @s.yaml --random 2 --out @out          | either a scenario file or --random
          simulate --random 0 --out @out                  | 1 to 1,000,000
          simulate --random 2 --no-check --out @out       | --no-check cannot be used
          simulate @s.yaml --seed 2 --out @out            | --seed cannot be used
          simulate @none.yaml --out @out                  | none.yaml
          simulate @s.yaml --out @s.yaml                  | not a folder
          simulate @s.yaml --out @out --policy best       | no policy 'best'
          simulate @s.yaml --out @out --link-scale NaN    | a link scale is
          simulate @s.yaml --out @out --threads 0         | at least one thread
          simulate @s.yaml --out @out --policy-jar @x.jar | x.jar
          compare @s.yaml --out @out --link-scales 1,-2   | a link scale is
          simulate @s.yaml --out @out --policy lumen+best | no policy 'best'
          simulate --random 2 --seeds 2 --out @out        | --seeds cannot be used
          compare @s.yaml --out @out --seeds 0            | --seeds is 1 to 100
          compare @s.yaml --out @out --threads 0          | at least one thread
          """)
  void badInputIsNamedAndWritesNothing(String command, String cause) {
    assertThat(lumen(command)).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(said.toString()).startsWith("lumen: ").contains(cause);
    assertThat(folder.resolve("out")).doesNotExist();
  }

  /** A word that starts with @ is a path in the test's folder. */
  private int lumen(String command) {
    String[] words =
        Stream.of(command.split(" "))
            .map(word -> word.startsWith("@") ? "" + folder.resolve(word.substring(1)) : word)
            .toArray(String[]::new);
    return Lumen.commandLine()
        .setOut(new PrintWriter(said))
        .setErr(new PrintWriter(said))
        .execute(words);
  }
}
