package com.lumendome.lab.run.meters;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.lumendome.config.StoreSpec;
import com.lumendome.lab.report.DistinctBytes;
import com.lumendome.lab.report.OriginLoad;
import com.lumendome.lab.run.Rig;
import com.lumendome.lab.run.bucket.MinioServer;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.origin.SentLog;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the origins and the bucket send while viewers play. A run has origins log each answer. */
public final class OriginMeter {
  private final Map<Path, Long> earlierLines = new HashMap<>();
  private final List<URI> buckets;
  private final long earlierBucketBytes;

  /** Starts to measure. */
  public OriginMeter(Scenario scenario, Rig rig) throws IOException {
    StoreSpec store = rig.cluster().settings().store();
    List<URI> servers =
        scenario.backend().bucketCache()
            ? store.s3().stream().map(StoreSpec.Bucket::endpoint).toList()
            : store.urls();
    buckets = rig.has("bucket1") ? servers : List.of();
    earlierBucketBytes = bucketBytes();
    List<String> origins = scenario.backend().origins();
    for (String origin : origins.stream().allMatch(rig::has) ? origins : List.<String>of()) {
      Path log = rig.folder().log(origin);
      try (Stream<String> lines = Files.lines(log, ISO_8859_1)) {
        earlierLines.put(log, lines.count());
      }
    }
  }

  /** Origins count only if all are on this machine, and the bucket if its first server is. */
  public @Nullable OriginLoad finish() throws IOException {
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
    if (!buckets.isEmpty()) {
      return new OriginLoad(sentBytes + bucketBytes() - earlierBucketBytes, null);
    }
    return sentBytes == 0 ? null : OriginLoad.of(sentBytes, distinct);
  }

  private long bucketBytes() throws IOException {
    long sum = 0;
    for (URI bucket : buckets) {
      sum += MinioServer.sentBytes(bucket);
    }
    return sum;
  }
}
