package com.lumendome.edge.server.shows;

import static java.util.stream.Collectors.toMap;

import com.lumendome.edge.cache.Failures;
import com.lumendome.edge.cache.Part;
import com.lumendome.edge.cache.ProbedSource;
import com.lumendome.edge.cache.Refusal;
import com.lumendome.edge.cache.Source;
import com.lumendome.transport.client.NodeClient;
import com.lumendome.transport.http.ByteRange;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.PacedLink;
import com.lumendome.transport.pacing.SourceLoad;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** An origin, over HTTP. */
public record NodeSource(NodeClient client, String node) implements Source {
  private static final String SHOWS = "/v1/shows/";

  /** The cache has asked elsewhere long before. This only ends a request that is of no more use. */
  private static final int STALL_MS = 1_500;

  /** By node id. Probes stay on the node's own threads, where no fetch holds them up. */
  public static Map<String, Source> all(NodeClient client, List<String> nodes) {
    NodeClient apart = client.apart();
    return nodes.stream()
        .collect(
            toMap(
                id -> id,
                id -> new ProbedSource(new NodeSource(client, id), new NodeSource(apart, id))));
  }

  @Override
  public CompletableFuture<byte[]> get(Part part) {
    return translating(fetch(part, pathOf(part), ""));
  }

  @Override
  public CompletableFuture<ByteBuffer> get(Part part, IntFunction<ByteBuffer> buffers) {
    return translating(client.fetch(node, pathOf(part), part.urgency(), STALL_MS, buffers));
  }

  private static String pathOf(Part part) {
    StringBuilder path = new StringBuilder(SHOWS + part.show() + "/" + part.path());
    String before = "/ranges?of=";
    for (Part.Range range : part.ranges()) {
      path.append(before).append(range.level());
      path.append(':').append(range.offset()).append(':').append(range.length());
      before = ",";
    }
    return path.toString();
  }

  @Override
  public CompletableFuture<byte[]> getStriped(Part file, int count, int stripeBytes) {
    String path = SHOWS + file.show() + "/" + file.path();
    CompletableFuture<ByteArrayOutputStream> all =
        CompletableFuture.completedFuture(new ByteArrayOutputStream(count * stripeBytes));
    for (int i = 0; i < count; i++) {
      int length = i < count - 1 ? stripeBytes : Integer.MAX_VALUE;
      CompletableFuture<byte[]> stripe =
          fetch(file, path, ByteRange.asking((long) i * stripeBytes, length))
              .exceptionallyCompose(NodeSource::emptyIfPastTheEnd);
      all = all.thenCompose(out -> stripe.thenAccept(out::writeBytes).thenApply(_ -> out));
    }
    return all.thenApply(ByteArrayOutputStream::toByteArray);
  }

  private static CompletableFuture<byte[]> emptyIfPastTheEnd(Throwable failure) {
    return Failures.causeOf(failure) instanceof HttpError error && error.status() == 416
        ? CompletableFuture.completedFuture(new byte[0])
        : translated(failure);
  }

  @Override
  public CompletableFuture<SourceLoad> ping() {
    return client
        .get(node, PacedLink.LOAD_PATH, STALL_MS)
        .thenApply(SourceLoad::decode)
        .exceptionallyCompose(NodeSource::translated);
  }

  @Override
  public CompletableFuture<?> sample() {
    return client.get(node, PacedLink.SAMPLE_PATH, STALL_MS);
  }

  private static <T> CompletableFuture<T> translated(Throwable failure) {
    return CompletableFuture.failedFuture(translate(Failures.causeOf(failure)));
  }

  private static <T> CompletableFuture<T> translating(CompletableFuture<T> answer) {
    return answer.exceptionallyCompose(NodeSource::translated);
  }

  private CompletableFuture<byte[]> fetch(Part part, String path, String range) {
    boolean bulk = part.urgency().kind().isBulk();
    return client.fetch(node, path, range, part.urgency(), bulk, STALL_MS);
  }

  private static Throwable translate(Throwable failure) {
    if (failure instanceof HttpError error) {
      String cause = error.status() + " " + error.getMessage();
      return switch (error.status()) {
        case 404 -> Refusal.missing(cause);
        case PacedLink.CROWDED_OUT -> Refusal.crowdedOut(cause);
        default -> Refusal.unavailable(cause);
      };
    }
    return failure;
  }
}
