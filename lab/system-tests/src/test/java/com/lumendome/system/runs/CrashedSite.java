package com.lumendome.system.runs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Who played at a site when it crashed, by the record of the run. A test can then demand that these
 * viewers failed over, however many the timing of the joins had put there.
 *
 * @param surely how many had to do with no other site in the last moments
 * @param perhaps these, and any who were just coming or going
 */
public record CrashedSite(long surely, long perhaps) {
  /** Longer than a move between sites takes. */
  private static final long MOVE_US = 500_000;

  /** {@code out} is the run's folder, which may hold other machines' folders. */
  public static CrashedSite read(Path out, String site) throws IOException {
    long crashUs =
        Files.readAllLines(out.resolve("record/run.txt")).stream()
            .filter(line -> line.matches("fault \\d+ crash " + site))
            .mapToLong(line -> Long.parseLong(line.split(" ", -1)[1]))
            .findFirst()
            .orElseThrow();
    List<Set<String>> sites =
        players(out).values().stream().map(lines -> lastSites(lines, crashUs)).toList();
    return new CrashedSite(
        sites.stream().filter(Set.of(site)::equals).count(),
        sites.stream().filter(last -> last.contains(site)).count());
  }

  /** When a player whose home is another site was first welcomed there, in a simulated run. */
  static long firstMoveUs(Path out, String site) throws IOException {
    return players(out).values().stream()
        .flatMap(lines -> lines.stream().filter(line -> line[0].equals("welcome")).skip(1))
        .filter(welcome -> welcome[3].equals(site))
        .mapToLong(welcome -> Long.parseLong(welcome[1]))
        .min()
        .orElseThrow();
  }

  public void assertItsViewersNumber(long failedOver) {
    assertThat(failedOver).as("viewers that failed over").isPositive().isBetween(surely, perhaps);
  }

  /** The site that granted to a player a moment before, and any that it has asked or used since. */
  private static Set<String> lastSites(List<String[]> lines, long crashUs) {
    String[] clock =
        lines.stream().filter(line -> line[0].equals("clock")).findFirst().orElseThrow();
    long ownCrashUs = crashUs - Long.parseLong(clock[2]) + Long.parseLong(clock[1]);
    Map<String, String> siteByConnection = new HashMap<>();
    Set<String> sites = new HashSet<>();
    Set<String> open = new HashSet<>();
    for (String[] line : lines) {
      if (line[0].equals("dial")) {
        siteByConnection.put(line[2], line[3]);
        open.add(line[2]);
      } else if (line[0].equals("close")) {
        open.remove(line[2]);
        continue;
      } else if (!line[0].equals("grant")) {
        continue;
      }
      long beforeUs = ownCrashUs - Long.parseLong(line[1]);
      if (beforeUs > MOVE_US && line[0].equals("grant")) {
        // A move to a cold site can take longer, while the former site still grants.
        sites.retainAll(open.stream().map(siteByConnection::get).toList());
      }
      if (beforeUs > 0) {
        sites.add(siteByConnection.get(line[2]));
      }
    }
    return sites;
  }

  private static Map<String, List<String[]>> players(Path out) throws IOException {
    Map<String, List<String[]>> players = new HashMap<>();
    try (Stream<Path> files = Files.walk(out)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".viewers")).toList()) {
        List<String[]> block = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
          if (line.startsWith("@ ")) {
            block = players.computeIfAbsent(line, _ -> new ArrayList<>());
          }
          block.add(line.split(" ", -1));
        }
      }
    }
    return players;
  }
}
