package com.lumendome.bench.nginx;

import com.lumendome.lab.run.os.Tool;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A MinIO in the benchmark's own network, whose one bucket is open to all and holds the shows. */
final class LocalBucket implements AutoCloseable {
  static final String PATH = "/shows";

  private static final String KEY = "only-for-this-benchmark";
  private static final String OPEN_TO_ALL =
      """
      {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": {"AWS": ["*"]},
       "Action": ["s3:*"], "Resource": ["arn:aws:s3:::shows", "arn:aws:s3:::shows/*"]}]}""";

  private final Process process;
  private final String url;

  LocalBucket(Path folder, int port) throws IOException {
    url = "http://127.0.0.1:" + port + PATH;
    ProcessBuilder server =
        new ProcessBuilder(
                "minio", "server", "--quiet", "--address", "127.0.0.1:" + port, "objects")
            .directory(Files.createDirectories(folder).toFile());
    server
        .environment()
        .putAll(
            Map.of(
                "HOME",
                folder.toString(),
                "MINIO_ROOT_USER",
                KEY,
                "MINIO_ROOT_PASSWORD",
                KEY,
                "MINIO_UPDATE",
                "off"));
    process =
        server.redirectErrorStream(true).redirectOutput(folder.resolve("log").toFile()).start();
  }

  void fill(Path shows) throws IOException, InterruptedException {
    String put =
        "curl -fsS --noproxy '*' --retry 30 --retry-delay 1 --retry-all-errors --aws-sigv4 aws:amz:us-east-1:s3 -u "
            + KEY
            + ":"
            + KEY
            + " -H x-amz-content-sha256:UNSIGNED-PAYLOAD -X PUT ";
    Tool.run(
        List.of(), put + url + " && " + put + "-d '" + OPEN_TO_ALL + "' '" + url + "?policy='");
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        Stream<Path> files = Files.walk(shows)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(url + "/" + shows.relativize(file)))
                .PUT(HttpRequest.BodyPublishers.ofFile(file))
                .build();
        HttpResponse<String> answer = client.send(request, HttpResponse.BodyHandlers.ofString());
        if (answer.statusCode() != 200) {
          throw new IOException("MinIO refused " + file + ": " + answer.body());
        }
      }
    }
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
