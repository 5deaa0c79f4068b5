package com.lumendome.edge.server.feeding;

import com.lumendome.edge.cache.Part;
import com.lumendome.edge.cache.Refusal;
import com.lumendome.edge.cache.Source;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.server.feeding.FeedingMessage.AnswerChunk;
import com.lumendome.edge.server.feeding.FeedingMessage.Ask;
import com.lumendome.edge.server.feeding.FeedingMessage.Item;
import com.lumendome.media.Digest;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This site's calls to one other site. Any thread may use it. */
final class SiteSource implements Source {
  /** The cache has asked elsewhere long before. This only ends a call that is of no more use. */
  static final int MOST_SILENT_BEATS = 4;

  private static final class OpenCall {
    final CompletableFuture<byte[]> result = new CompletableFuture<>();
    @Nullable ByteBuffer body;
    int silentBeats;
  }

  private final Map<Integer, OpenCall> open = new HashMap<>();
  private final Consumer<byte[]> wire;

  /** At random, so that no answer to this site's last process is taken for another call's. */
  private int nextCall = ThreadLocalRandom.current().nextInt();

  SiteSource(Consumer<byte[]> wire) {
    this.wire = wire;
  }

  @Override
  public synchronized CompletableFuture<byte[]> get(Part part) {
    BitSet pieces = new BitSet();
    part.pieces().forEach(pieces::set);
    String[] path = part.path().split("/", 2);
    Item item =
        switch (path[path.length - 1]) {
          case "manifest" -> Item.MANIFEST;
          case "catalog" -> Item.CATALOG;
          case "index" -> Item.INDEX;
          default -> part.isWhole() || pieces.get(Pieces.BASE) ? Item.BASE_LAYER : Item.TILES;
        };
    int segment = item == Item.MANIFEST || item == Item.CATALOG ? 0 : Integer.parseInt(path[0]);
    return call(
        new Ask(nextCall++, item, part.show(), segment, part.length(), part.urgency(), pieces));
  }

  @Override
  public synchronized CompletableFuture<SourceLoad> ping() {
    return call(new Ask(nextCall++, Item.PONG, Digest.ZERO, 0, 0, Urgency.AT_ONCE, new BitSet()))
        .thenApply(_ -> SourceLoad.UNKNOWN);
  }

  private CompletableFuture<byte[]> call(Ask ask) {
    OpenCall call = new OpenCall();
    open.put(ask.call(), call);
    wire.accept(ask.encode());
    return call.result;
  }

  synchronized void heardOf(int number) {
    OpenCall call = open.get(number);
    if (call != null) {
      call.silentBeats = 0;
    }
  }

  synchronized void take(AnswerChunk chunk) {
    OpenCall call = open.get(chunk.call());
    if (call == null) {
      return;
    }
    ByteBuffer body = call.body == null ? ByteBuffer.allocate(chunk.totalBytes()) : call.body;
    call.body = body;
    call.silentBeats = 0;
    if (chunk.offset() != body.position() || chunk.totalBytes() != body.capacity()) {
      fail(chunk.call(), new IOException("a part of the answer was lost with its connection"));
    } else if (!body.put(chunk.bytes()).hasRemaining()) {
      open.remove(chunk.call());
      call.result.complete(body.array());
    }
  }

  synchronized void declined(int number, Answer.Failed failure) {
    fail(
        number,
        switch (failure.reason()) {
          case MISSING -> Refusal.missing(failure.cause());
          case CROWDED_OUT -> Refusal.crowdedOut(failure.cause());
          default -> Refusal.unavailable(failure.cause());
        });
  }

  /** Beats are counted, and not time, so that a pause of this process ends no call. */
  synchronized void beat() {
    open.values().forEach(call -> call.silentBeats++);
    List<Integer> silent =
        open.entrySet().stream()
            .filter(it -> it.getValue().silentBeats > MOST_SILENT_BEATS)
            .map(Map.Entry::getKey)
            .toList();
    silent.forEach(number -> fail(number, new IOException("it cannot be reached, or is silent")));
  }

  private void fail(int number, Exception cause) {
    OpenCall call = open.remove(number);
    if (call != null) {
      call.result.completeExceptionally(cause);
    }
  }
}
