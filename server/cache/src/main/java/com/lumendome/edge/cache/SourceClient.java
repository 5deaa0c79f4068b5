package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.SourcePort;
import com.lumendome.edge.cache.machine.port.Stripes;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Makes the machine's requests of {@link Source}s, and checks what they send. */
final class SourceClient implements SourcePort {
  private final FetchThreads threads;
  private final Map<String, Source> sources = new HashMap<>();
  private final AnswerBuffers buffers = new AnswerBuffers();
  private final Executor machine;

  private final Executor inbox;

  /** That an answer has waited for the machine's thread, which owns it, in this tick. */
  private long longestHandoverUs;

  /** The last two run tasks on the machine's thread, which {@code inbox} wakes once for many. */
  SourceClient(FetchThreads threads, Executor machine, Executor inbox) {
    this.threads = threads;
    this.inbox = inbox;
    this.machine = machine;
  }

  /** On the machine's thread. A fetch may still name a source that has left, so none is removed. */
  void add(Map<String, Source> more) {
    sources.putAll(more);
  }

  @Override
  public void ask(
      String name, Wanted wanted, Stripes stripes, Urgency urgency, Consumer<Answer> reply) {
    get(source(name), wanted, stripes, urgency)
        .exceptionally(SourceClient::failed)
        .thenAccept(answer -> hand(inbox, answer, reply));
  }

  @Override
  public long lateUs() {
    long lateUs = Math.max(threads.lateUs(), longestHandoverUs);
    longestHandoverUs = 0;
    return lateUs;
  }

  private void hand(Executor way, Answer answer, Consumer<Answer> reply) {
    long cameAtUs = MachineLoop.nowUs();
    way.execute(
        () -> {
          longestHandoverUs = Math.max(longestHandoverUs, MachineLoop.nowUs() - cameAtUs);
          reply.accept(answer);
        });
  }

  @Override
  public void recycle(List<Payload> pieces) {
    buffers.giveBack(((Bytes) pieces.getFirst()).buffer());
  }

  @Override
  public void ping(String name, boolean apart, Consumer<Answer> reply) {
    (apart ? source(name).probe() : source(name).ping())
        .<Answer>thenApply(Answer.Pong::new)
        .exceptionally(
            failure ->
                Failures.causeOf(failure) instanceof Refusal
                    ? new Answer.Pong(SourceLoad.UNKNOWN)
                    : failed(failure))
        .thenAccept(answer -> hand(machine, answer, reply));
  }

  @Override
  public void sample(String origin, Consumer<Boolean> reply) {
    source(origin)
        .sample()
        .handle((_, failure) -> failure == null)
        .thenAccept(came -> machine.execute(() -> reply.accept(came)));
  }

  private CompletableFuture<Answer> get(
      Source source, Wanted wanted, Stripes stripes, Urgency urgency) {
    BiFunction<String, Integer, CompletableFuture<ByteBuffer>> file =
        (path, count) ->
            count == 1
                ? source.get(Part.whole(wanted.show(), path).with(urgency), buffers::take)
                : source
                    .getStriped(
                        Part.whole(wanted.show(), path).with(urgency), count, stripes.stripeBytes())
                    .thenApply(ByteBuffer::wrap);
    return switch (wanted) {
      case Wanted.ShowFiles(Digest show) ->
          file.apply(Part.MANIFEST, 1)
              .thenCombineAsync(
                  // Only the manifest says whether a show exists.
                  file.apply(Part.CATALOG, stripes.ofLargeFile())
                      .exceptionallyCompose(SourceClient::notMissing),
                  (manifest, catalog) -> Verifier.showFiles(show, manifest, catalog),
                  threads);
      case Wanted.Head(_, int segment) ->
          file.apply(segment + "/index", stripes.ofIndex())
              .thenCombineAsync(
                  file.apply(segment + "/0.pack", stripes.ofLargeFile()), this::head, threads);
      case Wanted.Tiles tiles when stripes.ofLargeFile() > 1 ->
          file.apply(tiles.segment() + "/0.pack", stripes.ofLargeFile())
              .thenApplyAsync(bytes -> Verifier.tiles(tiles, bytes), threads);
      case Wanted.Tiles tiles ->
          source
              .get(Part.of(tiles).with(urgency), buffers::take)
              .thenApplyAsync(bytes -> Verifier.tiles(tiles, bytes), threads);
    };
  }

  private Answer head(ByteBuffer indexFile, ByteBuffer base) {
    Answer head = Verifier.head(indexFile, base);
    buffers.giveBack(indexFile);
    return head;
  }

  private static CompletableFuture<ByteBuffer> notMissing(Throwable failure) {
    return CompletableFuture.failedFuture(
        Refusal.isMissing(failure) ? Refusal.unavailable("the catalog is missing") : failure);
  }

  private static Answer failed(Throwable failure) {
    Reason reason =
        switch (Failures.causeOf(failure)) {
          case Refusal refusal -> refusal.reason;
          case BadInputException _ -> Reason.WRONG_BYTES;
          default -> Reason.UNREACHABLE;
        };
    return new Answer.Failed(reason, Failures.describe(failure));
  }

  private Source source(String name) {
    return Objects.requireNonNull(sources.get(name), name);
  }
}
