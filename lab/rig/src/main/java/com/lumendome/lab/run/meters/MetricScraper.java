package com.lumendome.lab.run.meters;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;

/** Reads a running node's metrics. */
public final class MetricScraper {
  private MetricScraper() {}

  /** The sum over all labels, which is 0 if the node has no such metric. */
  public static long read(OperatorClient operator, String node, String name) throws IOException {
    return new String(operator.call(node, "GET", "/metrics", new byte[0]), UTF_8)
        .lines()
        .filter(line -> line.startsWith(name + " ") || line.startsWith(name + "{"))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }
}
