package com.lumendome.lab.sim;

import static com.lumendome.lab.sim.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.lab.scenario.Fault.Crash;
import com.lumendome.lab.scenario.Fault.Direction;
import com.lumendome.lab.scenario.Fault.From;
import com.lumendome.lab.scenario.Fault.Isolate;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One viewer opens a second player at another site, while the registrars are down. */
class RivalStoriesTest {
  private static final double SECONDS = 30;

  @TempDir Path folder;

  @ParameterizedTest(name = "seed {0}, registrars down at {1} s, second player at {2} s")
  @CsvSource({"1, 2, 8", "2, 2, 12", "3, 7, 7.5", "4, 7, 10", "5, 7, 14"})
  void sitesThatAreCutOffFromEachOtherLetOnePlay(int seed, double downS, double secondS)
      throws IOException {
    Story story = new Story(SECONDS).seed(seed).admitting(10).viewers(1, "A").viewers(1, "B");
    story.viewer("twin", "A", 0).viewer("twin", "B", secondS);
    story.then(new Isolate(us(7), "A", us(SECONDS), From.CLUSTER, Direction.BOTH));

    assertThat(playersAtTheEnd(story, downS)).hasSize(3).contains("a0", "b0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"D", "G"})
  void sitesThatAreFarApartLetOnePlay(String far) throws IOException {
    Story story = new Story(SECONDS).inARow("A", "B", "C", "D", "E", "F", "G").unsteered();
    // Players leave a site without registrars for one that is empty, and so seems to have them.
    Stream.of("A", "B", "C", "D", "E", "F", "G").forEach(site -> story.viewer(site, site, 0));
    story.viewer("twin", "A", 0).viewer("twin", far, 8);

    assertThat(playersAtTheEnd(story, 2))
        .hasSize(8)
        .filteredOn(it -> it.startsWith("twin"))
        .hasSize(1);
  }

  private List<String> playersAtTheEnd(Story story, double registrarsDownS) throws IOException {
    story
        .scenario()
        .backend()
        .registrars()
        .getFirst()
        .forEach(registrar -> story.then(new Crash(us(registrarsDownS), registrar)));
    story.simulation().check(folder);
    return Story.linesByPlayer(folder, "base").entrySet().stream()
        .filter(player -> player.getValue().getLast().atS() > SECONDS - 5)
        .map(player -> player.getKey())
        .toList();
  }
}
