package com.lumendome.lab.crowd;

import com.lumendome.lab.report.ReportJson;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/**
 * What one crowd knows of itself, kept in {@code crowds/NAME.json}.
 *
 * @param startUs the Unix time at which the run started
 * @param tcpBytes the TCP payload that came from each site
 * @param messageBytes the protocol messages within that, from all sites
 * @param longestCycleMs the longest that a thread kept its viewers waiting; a long one means that
 *     the crowd itself was short of CPU
 * @param rejectedMedia tiles and base layers that failed a player's check, and so were not shown
 * @param failures why each player that gave up did so
 */
public record CrowdFacts(
    long startUs,
    Map<String, Long> tcpBytes,
    long messageBytes,
    double longestCycleMs,
    long dialsWithoutFiles,
    long rejectedMedia,
    List<String> failures) {
  private static final String FOLDER = "crowds";

  void write(Path runFolder, String name) throws IOException {
    Path folder = Files.createDirectories(runFolder.resolve(FOLDER));
    ReportJson.MAPPER.writeValue(folder.resolve(name + ".json"), this);
  }

  /** Those of every crowd that wrote to the folder. */
  public static List<CrowdFacts> read(Path runFolder) throws IOException {
    List<CrowdFacts> crowds = new ArrayList<>();
    if (Files.isDirectory(runFolder.resolve(FOLDER))) {
      try (Stream<Path> files = Files.list(runFolder.resolve(FOLDER))) {
        files
            .sorted()
            .forEach(file -> crowds.add(ReportJson.MAPPER.readValue(file, CrowdFacts.class)));
      } catch (JacksonException e) {
        throw new BadInputException(runFolder.resolve(FOLDER) + ": " + e.getOriginalMessage(), e);
      }
    }
    return crowds;
  }
}
