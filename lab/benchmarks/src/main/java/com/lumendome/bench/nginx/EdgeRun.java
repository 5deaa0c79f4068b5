package com.lumendome.bench.nginx;

import com.lumendome.bench.load.ProductJar;
import com.lumendome.lab.report.ReportJson;
import com.lumendome.lab.run.os.Children;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/**
 * A whole {@code lumen run} in which every promise held, and its edge's load near the end of it.
 *
 * @param checked what its viewers got
 */
record EdgeRun(ServerLoad load, String checked) {
  /** A run prints its progress this often. */
  private static final int PROGRESS_S = 5;

  /** Empty if it failed, in which case its output is printed. */
  static Optional<EdgeRun> play(Path scenario, int runS, int measuredS, List<String> options)
      throws IOException, InterruptedException {
    Path out = scenario.resolveSibling("out");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(
        List.of("--sun-misc-unsafe-memory-access=allow", "-jar", ProductJar.path().toString()));
    command.addAll(List.of("run", scenario.toString(), "--out=" + out));
    command.addAll(options);
    int fromS = Math.max(1, (runS - measuredS - 1) / PROGRESS_S) * PROGRESS_S;
    StringBuilder log = new StringBuilder();
    ServerLoad load = null;
    try (Children children = new Children()) {
      Process run = children.start(new ProcessBuilder(command).redirectErrorStream(true));
      try (BufferedReader lines = run.inputReader()) {
        for (String line; (line = lines.readLine()) != null; ) {
          log.append(line).append('\n');
          if (line.strip().startsWith(fromS + " s of")) {
            ProcessHandle edge = run.descendants().filter(EdgeRun::isEdge).findAny().orElseThrow();
            Duration span = Duration.ofSeconds(Math.min(measuredS, runS - fromS - 1));
            load = ServerLoad.measure(edge, edge.parent().orElseThrow(), span);
          }
        }
      }
      if (run.waitFor() != 0 || load == null) {
        System.out.print(log);
        return Optional.empty();
      }
    }
    JsonNode report = ReportJson.MAPPER.readTree(out.resolve("report.json"));
    return Optional.of(
        new EdgeRun(
            load,
            "%,d tiles; every promise held; worst5_db %.2f"
                .formatted(
                    report.requiredAt("/promises/tile_bytes/checked").asLong(),
                    report.requiredAt("/quality/worst5_db").asDouble())));
  }

  private static boolean isEdge(ProcessHandle process) {
    List<String> arguments = List.of(process.info().arguments().orElse(new String[0]));
    return arguments.contains("edge") && arguments.contains(NginxSite.SITE);
  }
}
