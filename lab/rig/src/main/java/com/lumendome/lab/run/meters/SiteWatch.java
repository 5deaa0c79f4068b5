package com.lumendome.lab.run.meters;

import com.lumendome.lab.report.Percentiles;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.report.WireLoad;
import com.lumendome.node.NodeStatus;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A site's own figures, kept from every one of its processes, since a crash takes them along. */
public final class SiteWatch {
  private final String site;
  private final OperatorClient operator;
  private final Map<Long, JsonNode> lastByPid = new ConcurrentHashMap<>();
  private final Map<Long, Long> diskReadBytesByPid = new ConcurrentHashMap<>();

  private final Map<Long, Long> fedBytesByPid = new ConcurrentHashMap<>();

  public SiteWatch(String site, OperatorClient operator) {
    this.site = site;
    this.operator = operator;
  }

  public void poll() {
    try {
      JsonNode status = operator.get(site, NodeStatus.PATH, JsonNode.class);
      long pid = status.required("pid").asLong();
      lastByPid.put(pid, status.required("detail"));
      diskReadBytesByPid.put(
          pid, MetricScraper.read(operator, site, "lumen_cache_disk_read_bytes_total"));

      fedBytesByPid.put(
          pid, MetricScraper.read(operator, site, "lumen_cache_peer_sent_bytes_total"));
    } catch (IOException | HttpError down) {
      // Its last answer stands.
    }
  }

  /** The site's own figures, with those that were measured from outside. */
  public RunFacts.Site facts(
      @Nullable Double sentGbps,
      @Nullable Double fillGbps,
      @Nullable Double cpuCores,
      @Nullable Double peakRssMb,
      @Nullable WireLoad wire) {
    return new RunFacts.Site(
        peakViewers(),
        sentGbps,
        fillGbps,
        cpuCores,
        peakRssMb,
        worst("clearing_ms"),
        worst("regrant_in_site_ms"),
        overload(),
        wire);
  }

  /** What its caches have had from origins and neighbors. */
  long fetchedBytes() {
    return all("fetched_bytes").mapToLong(JsonNode::asLong).sum();
  }

  /** That, and what they have sent to other sites. */
  long fillBytes() {
    return fetchedBytes() + fedBytesByPid.values().stream().mapToLong(Long::longValue).sum();
  }

  long diskReadBytes() {
    return diskReadBytesByPid.values().stream().mapToLong(Long::longValue).sum();
  }

  private @Nullable Integer peakViewers() {
    return all("peak_viewers").map(JsonNode::asInt).reduce(Math::max).orElse(null);
  }

  private @Nullable Long overload() {
    return all("overload").map(JsonNode::asLong).reduce(Long::sum).orElse(null);
  }

  /** Of several processes, the worst of each percentile. */
  private @Nullable Percentiles worst(String name) {
    return all(name)
        .map(ms -> new Percentiles(figure(ms, "p50"), figure(ms, "p99"), figure(ms, "max")))
        .reduce(
            (a, b) ->
                new Percentiles(
                    Math.max(a.p50(), b.p50()),
                    Math.max(a.p99(), b.p99()),
                    Math.max(a.max(), b.max())))
        .orElse(null);
  }

  private Stream<JsonNode> all(String name) {
    return lastByPid.values().stream()
        .filter(detail -> detail.hasNonNull(name))
        .map(detail -> Objects.requireNonNull(detail.get(name)));
  }

  private static double figure(JsonNode figures, String name) {
    return figures.required(name).asDouble();
  }
}
