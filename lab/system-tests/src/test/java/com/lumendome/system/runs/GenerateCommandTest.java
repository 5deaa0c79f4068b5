package com.lumendome.system.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.cli.Lumen;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GenerateCommandTest {
  private final StringWriter said = new StringWriter();

  @TempDir Path folder;

  private int generate(String... arguments) {
    Stream<String> start = Stream.of("generate", "--out", folder.toString());
    return Lumen.commandLine()
        .setOut(new PrintWriter(said))
        .setErr(new PrintWriter(said))
        .execute(Stream.concat(start, Stream.of(arguments)).toArray(String[]::new));
  }

  @Test
  void takesAListOfEachSitesMachines() {
    assertThat(generate("site_viewers=4,2,2", "site_edges=3,1,1")).as(said::toString).isZero();
    assertThat(ScenarioReader.read(folder.resolve("scenario.yaml")).sites()).hasSize(5);
  }

  @Test
  void writesAScenarioThatReadsBack() {
    assertThat(
            generate(
                "viewers=7",
                "link_mbps=30,40",
                "--name",
                "Ann's: #1",
                "--byte-scale=0.0005",
                "--expand"))
        .isZero();
    Scenario scenario = ScenarioReader.read(folder.resolve("scenario.yaml"));
    assertThat(scenario.name()).isEqualTo("Ann's: #1");
    assertThat(scenario.byteScale()).isEqualTo(0.0005);
    assertThat(scenario.viewers())
        .hasSize(7)
        .allMatch(v -> v.linkMbps() >= 30 && v.linkMbps() <= 40);
    assertThat(folder.resolve("traces/v7.csv")).isNotEmptyFile();
  }

  @Test
  void aPremiereAndAFillLinkSurviveExpanding() {
    assertThat(generate("viewers=4", "history=0", "premiere=0.5,15", "fill_mbps=100", "--expand"))
        .isZero();
    Scenario scenario = ScenarioReader.read(folder.resolve("scenario.yaml"));
    assertThat(scenario.show("premiere").showingAtUs()).contains(15_000_000L);
    assertThat(scenario.site("s1").place().fillMbps()).contains(100.0);
  }

  @Test
  void aBadKeyIsNamedAndLeavesNoFile() {
    assertThat(generate("viewers=many")).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(said.toString()).startsWith("lumen: viewers must be a number");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void overwritesNothing() throws IOException {
    Path mine = Files.writeString(folder.resolve("scenario.yaml"), "mine");
    assertThat(generate()).isEqualTo(ExitStatus.BAD_INPUT);
    assertThat(mine).hasContent("mine");
  }
}
