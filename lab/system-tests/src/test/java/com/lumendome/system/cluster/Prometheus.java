package com.lumendome.system.cluster;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.host.Json;
import com.lumendome.keys.LocalCluster;
import com.lumendome.s3.Minio;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** A real Prometheus on loopback, which scrapes a cluster as the manual says. */
public record Prometheus(Launched process, int port) implements AutoCloseable {
  public static final Path RULES =
      Path.of(System.getProperty("lumen.root"), "deploy", "alerts.yml");

  public static void assumeInstalled() {
    assumeTrue(Minio.isInstalled("promtool"), "Prometheus is not on the PATH; .ci/run unpacks it");
  }

  /** With the rules that are shipped, but for the minute that a node must be down. */
  public static Prometheus start(Path folder) throws IOException {
    Files.writeString(
        folder.resolve("alerts.yml"), Files.readString(RULES).replace("for: 1m", "for: 1s"));
    InProcess.lumen(
        folder.resolve("cluster.yaml"), 0, "targets", "--out=" + folder.resolve("targets.json"));
    Files.writeString(
        folder.resolve("prometheus.yml"),
        """
        global: {scrape_interval: 1s, evaluation_interval: 1s}
        rule_files: [alerts.yml]
        scrape_configs:
          - job_name: lumen
            scheme: https
            tls_config: {ca_file: keys/public/ca.pem}
            authorization: {credentials_file: keys/operator/metrics-token}
            file_sd_configs: [{files: [targets.json]}]
        """);
    int port = LocalCluster.freePorts(1);
    // One that was killed just as a node returned leaves it recorded as down for five minutes.
    Path storage = Files.createTempDirectory(folder, "prometheus");
    ProcessBuilder command =
        new ProcessBuilder(
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=" + storage,
            "--web.listen-address=127.0.0.1:" + port);
    return new Prometheus(Launched.start(command.directory(folder.toFile()), folder), port);
  }

  /** The {@code instance} of each series that the expression gives. */
  public List<String> instances(String expression) throws IOException {
    return get("query?query=" + URLEncoder.encode(expression, StandardCharsets.UTF_8))
        .path("result")
        .valueStream()
        .map(series -> series.at("/metric/instance").asString(""))
        .toList();
  }

  /** The name of each alert that fires, or will if things stay as they are. */
  public List<String> alerts() throws IOException {
    return get("alerts").findValuesAsString("alertname");
  }

  public JsonNode get(String api) throws IOException {
    URI uri = URI.create("http://127.0.0.1:" + port + "/api/v1/" + api);
    try (InputStream answer = uri.toURL().openStream()) {
      return Json.MAPPER.readTree(answer).path("data");
    }
  }

  @Override
  public void close() {
    process.close();
  }
}
