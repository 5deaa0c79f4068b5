package com.lumendome.control.wire;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lumendome.control.ChangeId;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Proposer;
import com.lumendome.control.history.ControlState;
import com.lumendome.control.history.LogChange;
import com.lumendome.control.history.LogPosition;
import com.lumendome.control.history.LogSnapshot;
import com.lumendome.host.Causes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Brings reads and proposals to the leader, through whichever member can reach it. */
public final class LogCaller {
  /** Another member is asked after this long, while the first may still answer. */
  private static final int NEXT_TRY_MS = 200;

  private static final int COMMIT_MS = 5_000;

  private final LogHost host;
  private final int readMs;
  private String lastHelpful = "";
  private @Nullable CompletableFuture<LogPosition> nextRead;

  public LogCaller(LogHost host, int readMs) {
    this.host = host;
    this.readMs = readMs;
  }

  /** The member that last gave an answer. */
  public String lastHelpful() {
    return lastHelpful;
  }

  /**
   * A linearizable read. Callers share a request only if it is sent after all have called, since an
   * earlier one could miss a commit that they know of.
   */
  public CompletableFuture<LogPosition> read() {
    if (nextRead != null) {
      return nextRead;
    }
    CompletableFuture<LogPosition> shared = new CompletableFuture<>();
    nextRead = shared;
    host.after(
        1,
        () -> {
          nextRead = null;
          askAround(LogCall.READ, new LogCall.Read(1), readMs, shared);
        });
    return shared;
  }

  /** These parts as a member has them after a linearizable read, for a caller with no copy. */
  public CompletableFuture<LogSnapshot> view(List<String> parts) {
    CompletableFuture<LogExcerpt> answer = new CompletableFuture<>();
    askAround(LogCall.VIEW, new LogCall.View(parts), readMs, answer);
    return answer.thenApply(LogExcerpt::snapshot);
  }

  /**
   * A change is sent only after a read has succeeded. So while the log is down, a proposer learns
   * for certain that nothing will happen.
   */
  public CompletableFuture<Outcome> propose(
      CompletableFuture<LogPosition> read, PartKind<?> part, byte[] bytes) {
    return propose(read, at -> new ChangeId(host.random().nextLong(), at.index()), part, bytes);
  }

  public CompletableFuture<Outcome> propose(
      CompletableFuture<LogPosition> read,
      Function<LogPosition, ChangeId> idAfter,
      PartKind<?> part,
      byte[] bytes) {
    if (bytes.length > Proposer.MAX_CHANGE_BYTES) {
      return completedFuture(
          new Outcome.Refused("a change has at most " + Proposer.MAX_CHANGE_BYTES + " bytes"));
    }
    return read.thenApply(idAfter)
        .thenCompose(id -> send(new LogChange(id.id(), id.after(), part.name(), bytes)))
        .exceptionally(failure -> new Outcome.NotCommitted(Causes.describe(failure)));
  }

  private CompletableFuture<Outcome> send(LogChange change) {
    CompletableFuture<ControlState.Applied> answer = new CompletableFuture<>();
    askAround(LogCall.PROPOSE, new LogCall.Propose(change, 1), COMMIT_MS, answer);
    return answer
        .thenApply(ControlState.Applied::outcome)
        .exceptionally(failure -> new Outcome.Unknown(Causes.describe(failure)));
  }

  private <Q, A> void askAround(
      LogCall<Q, A> call, Q question, int withinMs, CompletableFuture<A> answer) {
    List<String> members = new ArrayList<>(host.members());
    Collections.rotate(members, -Math.max(0, members.indexOf(lastHelpful)));
    long untilMs = host.nowMs() + withinMs;
    Map<String, String> causes = new TreeMap<>();
    members.forEach(member -> causes.put(member, member + " is silent"));
    Set<String> working = new HashSet<>();
    new Runnable() {
      @Override
      public void run() {
        int leftMs = (int) (untilMs - host.nowMs());
        if (answer.isDone()) {
          return;
        }
        if (leftMs <= 0 && call.equals(LogCall.VIEW) && !working.isEmpty()) {
          // A large one is on its way. The call fails by itself if that stops.
          host.after(NEXT_TRY_MS, this);
          return;
        }
        if (leftMs <= 0) {
          answer.completeExceptionally(
              new LogUnavailableException(
                  "the control log is out of reach (" + String.join("; ", causes.values()) + ")"));
          return;
        }
        String member = members.getFirst();
        Collections.rotate(members, -1);
        // A view can be large, and each repeat would make the member build it again.
        if (working.add(member) || !call.equals(LogCall.VIEW)) {
          ask(member, leftMs);
        }
        host.after(Math.min(NEXT_TRY_MS, leftMs), this);
      }

      private void ask(String member, int leftMs) {
        host.ask(member, call, question, leftMs + NEXT_TRY_MS)
            .whenComplete(
                (given, failure) -> {
                  working.remove(member);
                  if (failure != null) {
                    causes.put(member, Causes.describe(failure));
                  } else if (!answer.isDone()) {
                    lastHelpful = member;
                    answer.complete(given);
                  }
                });
      }
    }.run();
  }
}
