package com.lumendome.player.failover;

import com.lumendome.player.Randomness;
import com.lumendome.player.connection.Connections;
import com.lumendome.player.connection.Deadline;
import com.lumendome.player.connection.KnownSites;
import com.lumendome.player.connection.RetryTimer;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.player.connection.SiteConnection.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to another site ready, so that a failover needs no handshake. */
final class StandbyKeeper {
  /**
   * How often a standby is pinged. It is dialed one to three times this after a move, which spreads
   * a crowd's handshakes, and given up after twice this with no word.
   */
  private static final long PING_US = 2_000_000;

  private final Connections connections;
  private final KnownSites sites;
  private final Deadline deadline;
  private final DialBudget budget;
  private final RetryTimer timer;

  StandbyKeeper(
      Connections connections,
      KnownSites sites,
      Deadline deadline,
      DialBudget budget,
      Randomness random) {
    this.connections = connections;
    this.sites = sites;
    this.deadline = deadline;
    this.budget = budget;
    this.timer = new RetryTimer(PING_US, random);
  }

  /** The player has moved, perhaps onto its standby. */
  void moved(long nowUs) {
    timer.restart(nowUs);
  }

  /** While the player is not at ease, it keeps every connection that it has. */
  void tick(boolean atEase, long nowUs) {
    SiteConnection playing = connections.playing();
    boolean due = false;
    for (SiteConnection it : connections.all()) {
      if (it.state == State.STANDBY && nowUs - Math.max(it.helloAtUs, it.pingedAtUs) >= PING_US) {
        connections.ping(it, nowUs);
        due = true;
      }
    }
    if (!atEase || playing == null) {
      return;
    }
    if (connections.all().size() == 1) {
      dialIfDue(playing, nowUs);
    } else if (due || connections.all().size() > 2 || other(playing).state != State.STANDBY) {
      keepTheBest(playing, nowUs);
    }
  }

  private SiteConnection other(SiteConnection playing) {
    return connections.all().get(connections.all().get(0).equals(playing) ? 1 : 0);
  }

  /** Whether it is a dial or an ask of a search that has ended. */
  private static boolean isLeftOver(SiteConnection it) {
    return it.asks() || (it.state == State.DIALING && !it.isSpare());
  }

  private void keepTheBest(SiteConnection playing, long nowUs) {
    Comparator<String> order = order(playing, nowUs);
    SiteConnection best = null;
    List<SiteConnection> others = new ArrayList<>(connections.all());
    others.remove(playing);
    for (SiteConnection it : others) {
      boolean silent = nowUs - deadline.lateUs() - it.heardAtUs >= 2 * PING_US;
      if (isLeftOver(it) ? deadline.isOverdue(it) : silent) {
        sites.failed(it.address, nowUs);
      } else if (!isLeftOver(it) && (best == null || order.compare(it.address, best.address) < 0)) {
        best = it;
      }
    }
    others.remove(best);
    others.forEach(connections::close);
    if (best != null && best.state == State.STANDBY) {
      timer.restart(nowUs);
      String ideal = choose(playing, nowUs);
      // A site that is short of CPU has room again soon, and its neighbors cannot afford a crowd.
      if (ideal != null && !best.isStrained() && order.compare(ideal, best.address) < 0) {
        connections.close(best);
      }
    }
  }

  private void dialIfDue(SiteConnection playing, long nowUs) {
    if (timer.due(nowUs) && budget.allows(false, nowUs)) {
      String address = choose(playing, nowUs);
      if (address == null) {
        timer.putOff(nowUs);
      } else {
        timer.tried(nowUs);
        budget.spend(false, nowUs);
        connections.dialSpare(address, nowUs);
      }
    }
  }

  private @Nullable String choose(SiteConnection playing, long nowUs) {
    return sites.ranked(nowUs).stream()
        .filter(address -> !address.equals(playing.address))
        .min(order(playing, nowUs))
        .orElse(null);
  }

  /** A neighbor of the playing site can say whether that is alive, even if it has no room. */
  private Comparator<String> order(SiteConnection playing, long nowUs) {
    return Comparator.comparing((String address) -> sites.isPoor(address, nowUs))
        .thenComparing(address -> !playing.hasNeighbor(address));
  }
}
