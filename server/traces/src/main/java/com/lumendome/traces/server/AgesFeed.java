package com.lumendome.traces.server;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.ChunkAges.Marks;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Gives a store that has started its peers' marks of age, since its disk may be empty or old:
 * {@code GET /v1/traces/ages}. It runs on the store's thread.
 */
final class AgesFeed {
  private static final String PATH = "/v1/traces/ages";
  private static final int STALL_MS = 2_000;

  private final Node node;
  private final TraceStore store;
  private final List<String> peers;
  private List<CompletableFuture<byte[]>> answers = List.of();
  private boolean learned;

  AgesFeed(Node node, TraceStore store) {
    this.node = node;
    this.store = store;
    peers =
        new StoreGroups(node.cluster().traceIds())
            .groupOf(node.id()).stream().filter(id -> !id.equals(node.id())).toList();
    node.routes()
        .get(PATH, Access.NODE, _ -> Response.json(node.loop().call(_ -> store.marks()).get()));
  }

  /** Asks until both have answered. A peer of an earlier release does once it is upgraded. */
  void tick() {
    if (learned || !answers.stream().allMatch(CompletableFuture::isDone)) {
      return;
    }
    learned = !answers.isEmpty() && learn();
    if (!learned) {
      answers = peers.stream().map(peer -> node.client().get(peer, PATH, STALL_MS)).toList();
    }
  }

  private boolean learn() {
    try {
      return store.learnAges(
          Json.read(answers.getFirst().join(), Marks.class),
          Json.read(answers.getLast().join(), Marks.class),
          node.cluster().settings().keepTraces());
    } catch (CompletionException | BadInputException unanswered) {
      return false;
    }
  }
}
