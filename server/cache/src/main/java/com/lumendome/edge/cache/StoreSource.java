package com.lumendome.edge.cache;

import com.lumendome.edge.cache.StoreClient.Kept;
import com.lumendome.edge.cache.StoreClient.Reply;
import com.lumendome.media.Grid;
import com.lumendome.transport.pacing.SourceLoad;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.hc.core5.http.io.support.ClassicRequestBuilder;

/**
 * A static HTTP server, a bucket or a cache. It gets plain requests, with at most one range each.
 *
 * @param sharpClient has its own connections. While nginx fetches the rest of a pack, it answers
 *     nothing more on the connection that asked for a range of it
 * @param base the folder that holds the shows, with no '/' at its end
 */
record StoreSource(
    StoreClient client, StoreClient sharpClient, URI base, UnaryOperator<String> folderOf)
    implements Source {
  /** Bytes between two ranges that cost less to fetch and drop than a request of their own. */
  private static final int GAP_BYTES = 16 << 10;

  @Override
  public CompletableFuture<byte[]> get(Part part) {
    if (part.isWhole()) {
      return send(client, request(part, part.path()), new Kept(0, part.mostFileBytes(), true))
          .thenApply(Reply::body);
    }
    List<CompletableFuture<byte[]>> runs = new ArrayList<>();
    List<Part.Range> ranges = part.ranges();
    for (int first = 0; first < ranges.size(); ) {
      int last = first;
      while (last + 1 < ranges.size() && isNear(ranges.get(last), ranges.get(last + 1))) {
        last++;
      }
      runs.add(fetch(part, ranges.subList(first, last + 1)));
      first = last + 1;
    }
    if (runs.size() == 1) {
      return runs.getFirst();
    }
    // Nothing is allocated until bytes come, since a request may wait for seconds.
    return CompletableFuture.allOf(runs.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> {
              ByteBuffer all = ByteBuffer.allocate(part.length());
              runs.forEach(run -> all.put(run.join()));
              return all.array();
            });
  }

  /** Has no body, and asks for nothing that a cache would have to fetch from behind it. */
  @Override
  public CompletableFuture<SourceLoad> ping() {
    return client
        .send(
            base, ClassicRequestBuilder.head(base.toASCIIString() + "/ping").build(), Kept.NOTHING)
        .thenApply(answer -> answer.status() / 100 == 3 ? answer : accepted(answer))
        .thenApply(_ -> SourceLoad.UNKNOWN);
  }

  private static boolean isNear(Part.Range one, Part.Range next) {
    int gap = next.offset() - one.offset() - one.length();
    return one.level() == next.level() && gap >= 0 && gap <= GAP_BYTES;
  }

  /** A body that is too short is padded with zeros, which the cache then finds to be wrong. */
  private CompletableFuture<byte[]> fetch(Part part, List<Part.Range> run) {
    int from = run.getFirst().offset();
    int until = run.getLast().offset() + run.getLast().length();
    return send(
            run.getFirst().level() == Grid.BASE_LEVEL ? client : sharpClient,
            request(part, part.pack(run.getFirst()))
                .setHeader("range", "bytes=" + from + "-" + (until - 1)),
            new Kept(from, until - from, false))
        .thenApply(
            answer -> {
              byte[] body = answer.body();
              body = body.length < until - from ? Arrays.copyOf(body, until - from) : body;
              ByteBuffer wanted =
                  ByteBuffer.allocate(run.stream().mapToInt(Part.Range::length).sum());
              for (Part.Range range : run) {
                wanted.put(body, range.offset() - from, range.length());
              }
              return wanted.array();
            });
  }

  private ClassicRequestBuilder request(Part part, String file) {
    return ClassicRequestBuilder.get(
        base.toASCIIString() + "/" + folderOf.apply(part.show().toString()) + "/" + file);
  }

  private CompletableFuture<Reply> send(
      StoreClient over, ClassicRequestBuilder request, Kept kept) {
    return over.send(base, request.build(), kept).thenApply(StoreSource::accepted);
  }

  private static Reply accepted(Reply answer) {
    return switch (answer.status()) {
      case 200, 206 -> answer;
      // S3 says 403 for a missing object to a caller that may not list the bucket.
      case 403, 404, 410 -> throw Refusal.missing("status " + answer.status());
      default -> throw Refusal.unavailable("status " + answer.status());
    };
  }
}
