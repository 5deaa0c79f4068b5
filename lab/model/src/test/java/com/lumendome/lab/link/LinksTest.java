package com.lumendome.lab.link;

import static com.lumendome.lab.link.AccessLink.LOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.lab.report.WireLoad;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioFiles;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinksTest {
  @TempDir Path folder;

  @Test
  void ratesApplyFromTheJoinAndRepeat() throws IOException {
    AccessLink link = new AccessLink(read("t_ms,mbps|0,8|100,0|150,16"), 1_000_000, 1, 0, 1);

    assertThat(link.down(1_000, 1_000_000)).isEqualTo(1_001_000);
    assertThat(link.down(1_000, 1_000_000)).isEqualTo(1_002_000);
    assertThat(link.down(1_000, 1_150_000)).isEqualTo(1_150_500);
    assertThat(link.down(1_000, 1_200_000)).isEqualTo(1_201_000);
  }

  @Test
  void anOutageDropsPacketsBothWaysAndHoldsThoseInTheQueue() throws IOException {
    AccessLink link = new AccessLink(read("t_ms,mbps|0,8|100,0|150,16"), 0, 1, 0, 1);

    assertThat(link.up(99_999)).isTrue();
    assertThat(link.down(1_000, 99_500)).isEqualTo(150_250);
    assertThat(link.down(1_000, 100_000)).isEqualTo(LOST);
    assertThat(link.up(149_999)).isFalse();
  }

  @Test
  void aMahimahiTraceLetsOnePacketCrossForEachLine() throws IOException {
    AccessLink link = new AccessLink(read("2|2|10"), 0, 1, 0, 1);

    assertThat(IntStream.range(0, 4).mapToLong(_ -> link.down(1_514, 0)))
        .containsExactly(1_500L, 2_000L, 10_000L, 11_500L);
    assertThat(link.up(5_000)).isTrue();
  }

  @Test
  void lossIsAtRandomEachWay() {
    AccessLink link = new AccessLink(LinkTrace.steady(100), 0, 1, 2, 1);

    assertThat(IntStream.range(0, 50_000).filter(ms -> link.down(100, ms * 1_000L) == LOST).count())
        .isBetween(900L, 1_100L);
    assertThat(IntStream.range(0, 50_000).filter(ms -> !link.up(ms * 1_000L)).count())
        .isBetween(900L, 1_100L);
  }

  @Test
  void theSharedLinkDropsAtItsTailAndCountsAllThatWasOffered() {
    SharedLink link = new SharedLink(8e6, 10_000);

    IntStream.range(0, 20).forEach(_ -> link.offer(1_000, 0));
    link.offer(1_000, 99_000);
    link.offer(1_000, 100_000);

    assertThat(link.wire()).isEqualTo(new WireLoad(0.21, 9));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "t_ms,mbps|5,8; should start at 0",
        "t_ms,mbps|0,8|0,9; rise from row to row",
        "t_ms,mbps|0,0; never carries anything",
        "t_ms,mbps; never carries anything",
        "t_ms,mbps|0,-1; mbps should be from 0",
        "time,rate|0,8; the header lacks",
        "5|3; :2: a Mahimahi trace",
        "5|x; :2: a Mahimahi trace",
        "0|0; at least 1 ms"
      })
  void aBadTraceIsRefused(String lines, String cause) {
    assertThatThrownBy(() -> read(lines))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "wifi: true, dropout_every_s: 2",
        "link_trace: [link]",
        "loss_pct: [1, 2]",
        "batch_ms: 102.4"
      })
  void generatedLinksSurviveBeingSpeltOut(String keys) throws IOException {
    read("2|2|10");
    String head = "name: t\nseed: 1\nduration_s: 9\n";
    Path file = folder.resolve("scenario.yaml");
    Files.writeString(
        file, head + "generate: {viewers: 3, history: 0, queue_ms: 10, %s}".formatted(keys));
    Scenario generated = ScenarioReader.read(file);

    Files.writeString(file, head + ScenarioFiles.expand(generated, folder));
    Scenario listed = ScenarioReader.read(file);

    assertThat(listed.site("s1").queueUs()).isEqualTo(10_000);
    assertThat(generated.viewers()).noneMatch(viewer -> viewer.conditions().clean());
    assertThat(listed.viewers().stream().map(Scenario.Viewer::conditions))
        .isEqualTo(generated.viewers().stream().map(Scenario.Viewer::conditions).toList());
  }

  @Test
  void aBatchedLinkKeepsItsRateAndHandsOverAtItsBeacons() {
    AccessLink link = new AccessLink(LinkTrace.steady(8), 7, 1, 0, 100_000, 1);

    assertThat(link.down(1_000, 7)).isEqualTo(100_007);
    assertThat(link.down(99_000, 7)).isEqualTo(100_007);
    assertThat(link.down(1, 7)).isEqualTo(200_007);
  }

  private LinkTrace read(String lines) throws IOException {
    return LinkTraceFiles.read(Files.writeString(folder.resolve("link"), lines.replace('|', '\n')));
  }
}
