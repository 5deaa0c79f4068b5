package com.lumendome.traces.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.node.Node;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.Json;
import com.lumendome.node.http.Request;
import com.lumendome.node.http.Response;
import com.lumendome.traces.KnownGroups;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.store.TraceStore;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Tells a group that is still running that it was forgotten: {@code GET
 * /v1/traces/forgotten?group=a,b,c} gives the number of the change that removed it, or 0.
 *
 * <p>It is no peer message, since a node that the cluster file lacks gets no peer link.
 */
final class ForgottenFeed {
  private static final String PATH = "/v1/traces/forgotten";
  private static final int STALL_MS = 2_000;

  private final Node node;
  private final TraceStore store;
  private final String question;
  private final List<String> outsiders;
  private final AtomicInteger heard = new AtomicInteger();
  private volatile Map<String, Integer> forgotten = Map.of();
  private int turn;

  ForgottenFeed(Node node, TraceStore store) {
    this.node = node;
    this.store = store;
    List<List<String>> groups = node.cluster().traceIds();
    List<String> own = new StoreGroups(groups).groupOf(node.id());
    question = PATH + "?group=" + URLEncoder.encode(KnownGroups.name(own), UTF_8);
    outsiders = groups.stream().flatMap(List::stream).filter(id -> !own.contains(id)).toList();
    node.routes().get(PATH, Access.NODE_OR_FORMER_STORE, this::answer);
  }

  /** Asks the next store of the other groups. A failure is no news. */
  void ask() {
    if (!outsiders.isEmpty()) {
      turn = (turn + 1) % outsiders.size();
      var _ =
          node.client()
              .get(outsiders.get(turn), question, STALL_MS)
              .thenAccept(
                  body -> heard.accumulateAndGet(Json.read(body, Integer.class), Math::max));
    }
  }

  /** Call on the store's thread, after each commit. */
  void update() {
    forgotten = store.forgottenGroups();
    store.hearForgotten(heard.get());
  }

  private Response answer(Request request) {
    return Response.json(forgotten.getOrDefault(request.query("group").orElse(""), 0));
  }
}
