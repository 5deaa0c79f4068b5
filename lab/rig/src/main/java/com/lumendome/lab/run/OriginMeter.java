package com.lumendome.lab.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.lumendome.lab.report.DistinctBytes;
import com.lumendome.lab.report.OriginLoad;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.origin.SentLog;
import java.io.IOException;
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
      try (Stream<String> lines = Files.lines(log, ISO_8859_1)) {
        earlierLines.put(log, lines.count());
      }
    }
  }

  /** Null unless every origin is on this machine, and one has logged an answer. */
  @Nullable OriginLoad finish() throws IOException {
    DistinctBytes distinct = new DistinctBytes();
    long sentBytes = 0;
    for (Map.Entry<Path, Long> log : earlierLines.entrySet()) {
      try (Stream<String> lines = Files.lines(log.getKey(), ISO_8859_1)) {
        for (var span : lines.skip(log.getValue()).flatMap(SentLog::read).toList()) {
          distinct.add(span.path(), span.offset(), span.length());
          sentBytes += span.length();
        }
      }
    }
    return sentBytes == 0 ? null : OriginLoad.of(sentBytes, distinct);
  }
}
