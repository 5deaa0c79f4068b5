package com.lumendome.edge.cache.machine.fetch;

import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.source.Remote;
import com.lumendome.edge.cache.machine.source.Remotes;
import java.util.ArrayList;
import java.util.List;

/**
 * The requests of one fetch that have not been answered. Where two sources were asked for the same
 * bytes, it compares them: whatever they share slows both, so one that is far slower than the other
 * is at fault itself.
 */
final class OwedAnswers {
  /** Two transfers over one full link may differ by less than this through luck. */
  private static final int OUTRUN_FACTOR = 4;

  record Request(Remote to, long atMs) {}

  private final List<Request> owed = new ArrayList<>(2);
  private final Remotes remotes;
  private final CacheTime time;

  OwedAnswers(Remotes remotes, CacheTime time) {
    this.remotes = remotes;
    this.time = time;
  }

  int size() {
    return owed.size();
  }

  boolean isEmpty() {
    return owed.isEmpty();
  }

  Request add(Remote to) {
    owed.add(new Request(to, time.nowMs()));
    return owed.getLast();
  }

  void remove(Request request) {
    owed.remove(request);
  }

  /** {@code first} is whether no other right answer came before. A site may have had it at hand. */
  void served(Request request, Fetch<?> fetch, boolean first) {
    long tookMs = time.nowMs() - request.atMs();
    boolean prompt = tookMs <= remotes.graceMs(request.to());
    if (first || prompt) {
      request.to().keptUp(fetch.sharp && prompt);
    }
    // An origin reads a tile where a cache reads its whole pack, so a slow win shows nothing.
    if (first && !request.to().isSite() && (prompt || !fetch.sharp)) {
      owed.stream()
          .filter(
              it -> it.to() != request.to() && (!fetch.sharp || it.to().kind == Remote.Kind.STORE))
          .forEach(it -> judge(it, fetch.sharp, tookMs));
    }
  }

  private void judge(Request loser, boolean sharp, long winnerMs) {
    long allowedMs = Math.max(remotes.graceMs(loser.to()), OUTRUN_FACTOR * winnerMs);
    long leftMs = loser.atMs() + allowedMs - time.nowMs();
    if (leftMs > 0) {
      time.after(leftMs, () -> judge(loser, sharp, winnerMs));
    } else if (owed.contains(loser)) {
      loser.to().wasOutrun(sharp, loser.atMs());
    }
  }
}
