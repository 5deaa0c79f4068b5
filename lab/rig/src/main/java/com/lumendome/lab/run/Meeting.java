package com.lumendome.lab.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.Address;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One machine's calls to the {@link MeetingPoint}. */
final class Meeting implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration LAST_WORD = Duration.ofSeconds(5);
  private static final Duration REDIAL = Duration.ofMillis(500);

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();
  private final Address point;
  private final String token;
  private final String host;
  private final Alarm alarm;

  Meeting(Address point, String token, String host, Alarm alarm) {
    this.point = point;
    this.token = token;
    this.host = host;
    this.alarm = alarm;
  }

  /** The first step, for which the meeting point may not be listening yet. */
  void join() throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(MeetingPoint.PATIENCE);
    while (true) {
      try {
        reach("joined");
        return;
      } catch (IOException e) {
        if (!(e.getCause() instanceof ConnectException) || Instant.now().isAfter(deadline)) {
          throw e;
        }
        alarm.sleep(REDIAL);
      }
    }
  }

  /** Waits until every machine has come to the step, and returns when the last one did. */
  Instant reach(String step) throws IOException, InterruptedException {
    return Instant.parse(await(send(MeetingPoint.STEP, step, BodyPublishers.noBody())));
  }

  /** Sends a file, or a folder with all in it. */
  void upload(Path root, String name) throws IOException, InterruptedException {
    if (Files.notExists(root.resolve(name))) {
      return;
    }
    List<Path> files;
    try (Stream<Path> tree = Files.walk(root.resolve(name))) {
      files = tree.filter(Files::isRegularFile).toList();
    }
    for (Path file : files) {
      await(send(MeetingPoint.FILE, root.relativize(file).toString(), BodyPublishers.ofFile(file)));
    }
  }

  /** Ends the run on every machine, if the meeting point can still be told. */
  void fail(String cause) {
    send(MeetingPoint.FAILURE, cause, BodyPublishers.noBody())
        .orTimeout(LAST_WORD.toSeconds(), TimeUnit.SECONDS)
        .exceptionally(_ -> null)
        .join();
  }

  private CompletableFuture<HttpResponse<String>> send(
      String path, String subject, BodyPublisher body) {
    return http.sendAsync(
        HttpRequest.newBuilder(URI.create("http://" + point + path))
            .header(MeetingPoint.TOKEN, token)
            .header(MeetingPoint.HOST, host)
            .header(MeetingPoint.SUBJECT, URLEncoder.encode(subject, UTF_8))
            .timeout(MeetingPoint.PATIENCE.multipliedBy(2))
            .POST(body)
            .build(),
        BodyHandlers.ofString());
  }

  private String await(CompletableFuture<HttpResponse<String>> call)
      throws IOException, InterruptedException {
    while (!call.isDone()) {
      alarm.sleep(POLL);
    }
    try {
      if (call.get().statusCode() != 200) {
        throw new IOException(call.get().body());
      }
      return call.get().body();
    } catch (ExecutionException e) {
      throw new IOException(
          "the leading machine, at " + point + ", did not answer: " + e.getCause(), e.getCause());
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
