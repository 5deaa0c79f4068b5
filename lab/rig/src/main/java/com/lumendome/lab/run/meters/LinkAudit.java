package com.lumendome.lab.run.meters;

import com.lumendome.lab.crowd.CrowdFacts;
import com.lumendome.lab.report.ReportJson;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * What the shapers passed, beside what the viewers received: {@code links.json}.
 *
 * @param messageBytes the protocol messages that all viewers received
 */
public record LinkAudit(Map<String, Link> sites, long messageBytes) {
  /**
   * One site's link.
   *
   * @param payloadBytes {@code wireBytes} less 66 bytes of headers for each packet
   * @param receivedBytes the TCP payload that viewers read from their sockets
   * @param fetchedBytes what the site's cache had from origins and neighbors, warming aside
   * @param diskReadBytes what it read from its disk, or from the page cache of that
   */
  record Link(
      long wireBytes,
      long packets,
      long drops,
      long payloadBytes,
      long receivedBytes,
      long fetchedBytes,
      long diskReadBytes) {}

  public static LinkAudit of(Map<String, SiteUsageMeter.Traffic> traffic, List<CrowdFacts> crowds) {
    Map<String, Link> sites = new TreeMap<>();
    traffic.forEach(
        (site, seen) ->
            sites.put(
                site,
                new Link(
                    seen.shaper().wireBytes(),
                    seen.shaper().packets(),
                    seen.shaper().drops(),
                    seen.shaper().payloadBytes(),
                    crowds.stream().mapToLong(c -> c.tcpBytes().getOrDefault(site, 0L)).sum(),
                    seen.fetchedBytes(),
                    seen.diskReadBytes())));
    return new LinkAudit(sites, crowds.stream().mapToLong(CrowdFacts::messageBytes).sum());
  }

  public void write(Path runFolder) {
    ReportJson.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(runFolder.resolve("links.json"), this);
  }

  public String summary() {
    long payload = sum(Link::payloadBytes);
    long received = sum(Link::receivedBytes);
    return String.format(
        Locale.ROOT,
        "The shapers passed %,.1f MB of TCP payload and dropped %,d packets; viewers read %,.1f MB"
            + " (%.2f%%).%nThe sites fetched %,.1f MB from origins and neighbors."
            + " For each byte sent, they fetched %.2f and read %.2f from disk.%n",
        payload / 1e6,
        sum(Link::drops),
        received / 1e6,
        100.0 * received / Math.max(1, payload),
        sum(Link::fetchedBytes) / 1e6,
        (double) sum(Link::fetchedBytes) / Math.max(1, payload),
        (double) sum(Link::diskReadBytes) / Math.max(1, payload));
  }

  private long sum(ToLongFunction<Link> figure) {
    return sites.values().stream().mapToLong(figure).sum();
  }
}
