package com.lumendome.edge.site.session;

import java.util.ArrayList;
import java.util.List;

/**
 * Connections whose sessions have given way to another of their viewer, and that have not been told
 * why yet. A player stops when it is superseded, and the winner's hello may have waited on its way
 * while its player died. Only a bid, which answers the welcome, shows that it lives.
 */
final class HeldGoodbyes {
  /** The loser hears nothing meanwhile, and plays from its buffer. */
  private static final long MAX_WAIT_US = 1_000_000;

  private record Held(Session loser, Session winner, long untilUs) {}

  /** At most one for each session that is open, and those of the last tick. */
  private final List<Held> all = new ArrayList<>();

  /** Takes a loser that has ended. */
  void add(Session loser, Session winner, long nowUs) {
    Held held = new Held(loser, winner, nowUs + MAX_WAIT_US);
    if (!send(held, nowUs)) {
      all.add(held);
    }
  }

  void tick(long nowUs) {
    all.removeIf(held -> send(held, nowUs));
  }

  /** Returns false if it is too early to say. */
  private static boolean send(Held held, long nowUs) {
    Session winner = held.winner;
    if (winner.open() && winner.plays(nowUs) && winner.bid() == null && nowUs < held.untilUs) {
      return false;
    }
    boolean watched = winner.open() && winner.isWatched(nowUs);
    held.loser.sayGoodbye(Roster.displaced(winner.hello.counter(), watched));
    return true;
  }
}
