package com.lumendome.tickets;

import com.lumendome.config.Member;
import com.lumendome.control.history.Ancestry;
import com.lumendome.host.Background;
import com.lumendome.tickets.AccessRoutes.Commit;
import com.lumendome.tickets.AccessRoutes.Confirmation;
import com.lumendome.transport.client.NodePoll;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has one node confirm revocations, with one request at a time for all that wait. While the node is
 * silent it goes on asking, and nobody waits for it. Any thread may use it.
 */
final class Courier {
  /** Their indexes fit in a request's line. */
  static final int MOST_A_REQUEST = 128;

  /** A failure that takes longer is a silence. A node waits 3 s for a change to reach it. */
  private static final Duration SLOW = Duration.ofSeconds(2);

  /** A silence is forgotten once nothing has been revoked for so many requests. */
  private static final int MOST_IDLE_REQUESTS = 12;

  private record Errand(
      Ancestry.EntryName upTo,
      long index,
      CompletableFuture<NodePoll.Answer<Optional<Confirmation>>> answer) {}

  private final AccessClient client;
  private final Member node;
  private final Duration pause;
  private final Queue<Errand> waiting = new ArrayDeque<>();
  private NodePoll.@Nullable Answer<Optional<Confirmation>> silence;
  private @Nullable Errand newest;
  private boolean underWay;
  private int idleRequests;

  /** It lets {@code pause} pass between two requests. */
  Courier(AccessClient client, Member node, Duration pause) {
    this.client = client;
    this.node = node;
    this.pause = pause;
  }

  /** See {@link AccessClient#confirm}. It never fails. */
  synchronized CompletableFuture<NodePoll.Answer<Optional<Confirmation>>> confirm(
      Ancestry.EntryName upTo, long index) {
    idleRequests = 0;
    Errand errand = new Errand(upTo, index, new CompletableFuture<>());
    newest = errand;
    if (silence != null) {
      return CompletableFuture.completedFuture(silence);
    }
    waiting.add(errand);
    if (!underWay) {
      underWay = true;
      Thread.startVirtualThread(Background.guarded(this::run));
    }
    return errand.answer;
  }

  private void run() {
    for (List<Errand> errands = next(); !errands.isEmpty(); errands = next()) {
      List<Errand> asked = errands;
      long startNs = System.nanoTime();
      NodePoll.Answer<List<Optional<Confirmation>>> told =
          NodePoll.ask(List.of(node), _ -> ask(asked)).getFirst();
      List<Optional<Confirmation>> each = told.value();
      boolean silent = each == null && System.nanoTime() - startNs > SLOW.toNanos();
      noteSilence(silent ? new NodePoll.Answer<>(node, null, told.failure(), false) : null);
      for (int i = 0; i < asked.size(); i++) {
        Optional<Confirmation> own = each == null ? null : each.get(i);
        asked.get(i).answer.complete(new NodePoll.Answer<>(node, own, told.failure(), false));
      }
      LockSupport.parkNanos(pause.toNanos());
    }
  }

  private synchronized void noteSilence(NodePoll.@Nullable Answer<Optional<Confirmation>> latest) {
    silence = latest;
    while (latest != null && !waiting.isEmpty()) {
      waiting.remove().answer.complete(latest);
    }
  }

  /** Empty when the work is over. A silent node is asked again for the newest. */
  private synchronized List<Errand> next() {
    if (silence != null && newest != null && idleRequests++ < MOST_IDLE_REQUESTS) {
      return List.of(newest);
    }
    silence = null;
    List<Errand> errands =
        Stream.generate(waiting::remove).limit(Math.min(waiting.size(), MOST_A_REQUEST)).toList();
    underWay = !errands.isEmpty();
    return errands;
  }

  private List<Optional<Confirmation>> ask(List<Errand> errands) throws IOException {
    Ancestry.EntryName upTo =
        errands.stream()
            .map(Errand::upTo)
            .max(Comparator.comparingLong(Ancestry.EntryName::index))
            .orElseThrow();
    List<Long> further = errands.stream().skip(1).map(Errand::index).toList();
    Optional<Confirmation> first = askFor(upTo, errands.getFirst().index, further);
    List<Optional<Confirmation>> all = new ArrayList<>(List.of(first));
    List<Integer> counts = first.map(Confirmation::alsoEnded).orElse(null);
    for (int i = 0; i < further.size(); i++) {
      if (counts != null) {
        all.add(Optional.of(new Confirmation(counts.get(i), null, null)));
      } else {
        // The node is stopped, or runs release 0.7.0 and has heard only the first question.
        all.add(first.isEmpty() ? first : askFor(upTo, further.get(i), List.of()));
      }
    }
    return all;
  }

  private Optional<Confirmation> askFor(Ancestry.EntryName upTo, long index, List<Long> also)
      throws IOException {
    return client.confirmAt(node.id(), upTo, new Commit(index, List.of()), also);
  }
}
