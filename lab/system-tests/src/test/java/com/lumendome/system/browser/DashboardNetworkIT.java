package com.lumendome.system.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import com.lumendome.lab.run.net.OwnNamespace;
import com.lumendome.system.cluster.Launched;
import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The dashboard and Chromium inside a run's own network, where the kernel shapes and drops. */
@Timeout(240)
class DashboardNetworkIT {
  /**
   * Cold viewers all over a show take about half of their fill links. At a smaller scale, the least
   * queue of a shaper would last over a second, and silence the nodes.
   */
  private static final String SCENARIO =
      """
      name: dashboard
      seed: 5
      duration_s: 60
      byte_scale: 0.2
      steering: "off"
      generate: {site_viewers: [8, 4], site_edges: [2, 1], site_link_mbps: [120], fill_mbps: 100,
                 timing: scattered, show_seconds: 150, history: 0}
      faults:
        - {at_s: 15, do: isolate, target: s2, from: all, for_s: 6}
      """;

  private static final String VIEWERS = "#totals [data-field=viewers]";
  private static final String FILL = "#rows [data-site=s1-1] [data-field=fill]";

  @TempDir Path folder;

  @Test
  @Tag("alone")
  void showsAShapedFillLinkAndAPartitionAsTheyAre() throws Exception {
    OwnNamespace.obstacle().ifPresent(why -> abort("Skipped: no network namespaces: " + why));
    Files.writeString(folder.resolve("scenario.yaml"), SCENARIO);
    try (Launched run =
        Launched.lumen(folder, "run", "scenario.yaml", "--out=out", "--network=kernel")) {
      List<String> inside = wayInto(run);
      try (Launched dashboard = Launched.through(inside, folder, "dashboard", "out/cluster.yaml");
          Browser browser = Browser.through(inside, folder)) {
        browser.open(dashboard.dashboardLink());
        Supplier<List<String>> fills = browser.watch(FILL);
        Supplier<List<String>> bookings = browser.watch("#rows [data-field=booked]");
        Supplier<List<String>> totals = browser.watch(VIEWERS);

        browser.awaitText(VIEWERS, "^12$");
        int lost = viewersOfS2AsItFallsSilent(browser);
        browser.awaitText("#events li", "s2went silent, with " + lost + " viewer");
        browser.screenshot("partition");
        int takenIn = mostTakenInUntilS2IsBack(browser);
        browser.awaitText("#node-events", "s2is up.*s2went silent, with");
        browser.awaitText("#totals [data-field=sites]", "2 / 2");
        browser.awaitText(VIEWERS, "^12$");

        assertThat(browser.texts("#events li"))
            .noneMatch(line -> line.matches(".*(restarted|stopped).*"));
        assertThat(numbers(totals.get()).max()).hasValue(12);
        assertThat(numbers(fills.get()).max().orElseThrow()).as("fill").isBetween(25, 100);
        assertThat(numbers(bookings.get()).max().orElseThrow()).as("booked").isBetween(1, 100);
        assertThat(browser.errors()).isEmpty();

        run.process().waitFor();
        assertPlayersRecordedAtS2(lost);
        assertThat(takenIn).as("taken in").isEqualTo(lost);
      }
    }
  }

  /** It begins with four, but players leave a cold site that is slow, and come back later. */
  private static int viewersOfS2AsItFallsSilent(Browser browser) {
    List<Integer> counts = new ArrayList<>();
    browser.await(
        () -> {
          numbers(browser.texts("#rows [data-site=s2] [data-field=viewers]")).forEach(counts::add);
          assertThat(browser.texts("#events li")).anyMatch(line -> line.contains("s2went silent"));
        });
    assertThat(counts.getLast()).as("the viewers of s2").isPositive();
    return counts.getLast();
  }

  private static int mostTakenInUntilS2IsBack(Browser browser) {
    List<Integer> sums = new ArrayList<>();
    browser.await(
        () -> {
          sums.add(numbers(browser.texts("#rows .badge[data-tone=takeover]")).sum());
          assertThat(String.join("", browser.texts("#node-events")))
              .containsPattern("s2is up.*s2went silent");
        });
    return Collections.max(sums);
  }

  /** The page's last word from s2 is of the 2 s before the cut, in which a player may move. */
  private void assertPlayersRecordedAtS2(int shown) throws IOException {
    Path record = folder.resolve("out/record");
    long cutUs =
        lines(record, "run.txt").stream()
            .filter(line -> line[0].equals("fault"))
            .mapToLong(line -> Long.parseLong(line[1]))
            .findFirst()
            .orElseThrow();
    long sinceUs = cutUs - 2_000_000;
    Map<String, Long> offsetsUs = new HashMap<>();
    Map<String, Long> cameUs = new HashMap<>();
    Map<String, Long> leftUs = new HashMap<>();
    Map<String, String> homes = new HashMap<>();
    String player = "";
    for (String[] line : lines(record, "*.viewers")) {
      if (line[0].equals("@")) {
        player = line[1];
      } else if (line[0].equals("clock")) {
        offsetsUs.put(player, Long.parseLong(line[2]) - Long.parseLong(line[1]));
      } else if (line[0].equals("dial")) {
        homes.putIfAbsent(player, line[3]);
      } else if (line[0].equals("welcome") && line[3].equals("s2")) {
        cameUs.put(player + " " + line[2], Long.parseLong(line[1]) + offsetsUs.get(player));
      } else if (line[0].equals("close")) {
        leftUs.put(player + " " + line[2], Long.parseLong(line[1]) + offsetsUs.get(player));
      }
    }
    int throughout = 0;
    int atTimes = 0;
    for (Map.Entry<String, Long> came : cameUs.entrySet()) {
      long untilUs = leftUs.getOrDefault(came.getKey(), Long.MAX_VALUE);
      throughout += came.getValue() < sinceUs && untilUs > cutUs ? 1 : 0;
      atTimes += came.getValue() < cutUs && untilUs > sinceUs ? 1 : 0;
    }
    assertThat(shown).as("the viewers of s2").isBetween(throughout, atTimes);
    assertThat(homes.values()).as("where players began").contains("s2");
  }

  private static List<String[]> lines(Path record, String glob) throws IOException {
    List<String[]> lines = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(record, glob)) {
      for (Path file : files) {
        Files.readAllLines(file).forEach(line -> lines.add(line.split(" ", -1)));
      }
    }
    return lines;
  }

  /** A command that runs its arguments in the network of the runner's second process. */
  private List<String> wayInto(Launched run) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> Files.exists(folder.resolve("out/logs/origin1.log")) || !run.process().isAlive());
    assertThat(run.process().isAlive()).as(run::output).isTrue();
    long pid = run.process().children().findFirst().orElseThrow().pid();
    List<String> command = new ArrayList<>(List.of("nsenter", "--target=" + pid, "--net"));
    if (new UnixSystem().getUid() != 0) {
      command.addAll(List.of("--user", "--preserve-credentials"));
    }
    return command;
  }

  private static IntStream numbers(List<String> texts) {
    return texts.stream()
        .map(text -> text.replaceAll("\\D", ""))
        .filter(digits -> !digits.isEmpty())
        .mapToInt(Integer::parseInt);
  }
}
