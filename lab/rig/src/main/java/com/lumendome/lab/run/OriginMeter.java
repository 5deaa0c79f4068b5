package com.lumendome.lab.run;

import com.lumendome.lab.report.DistinctBytes;
import com.lumendome.lab.report.OriginLoad;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.origin.SentLog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the origins send while viewers play, by the log of each answer that a run has them keep. */
final class OriginMeter {
  private final Map<Path, Long> earlierLines = new HashMap<>();

  /** Starts to measure. */
  OriginMeter(Scenario scenario, Rig rig) throws IOException {
    List<String> origins = scenario.backend().origins();
    for (String origin : origins.stream().allMatch(rig::has) ? origins : List.<String>of()) {
      Path log = rig.folder().log(origin);
      try (Stream<String> lines = lines(log)) {
        earlierLines.put(log, lines.count());
      }
    }
  }

  /** Null unless every origin is on this machine, and one has logged an answer. */
  @Nullable OriginLoad finish() throws IOException {
    DistinctBytes distinct = new DistinctBytes();
    long sentBytes = 0;
    for (Map.Entry<Path, Long> log : earlierLines.entrySet()) {
      try (Stream<String> lines = lines(log.getKey())) {
        for (var span : lines.skip(log.getValue()).flatMap(SentLog::read).toList()) {
          distinct.add(span.path(), span.offset(), span.length());
          sentBytes += span.length();
        }
      }
    }
    return sentBytes == 0 ? null : OriginLoad.of(sentBytes, distinct);
  }

  private static Stream<String> lines(Path log) throws IOException {
    return Files.lines(log, StandardCharsets.ISO_8859_1);
  }
}
