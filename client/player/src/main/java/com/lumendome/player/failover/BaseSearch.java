package com.lumendome.player.failover;

import static java.util.stream.Collectors.toList;

import com.lumendome.player.connection.Connections;
import com.lumendome.player.connection.Connections.Plea;
import com.lumendome.player.connection.Deadline;
import com.lumendome.player.connection.KnownSites;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.player.connection.SiteConnection.State;
import com.lumendome.player.failover.Hedge.Source;
import com.lumendome.player.failover.Hedge.Stage;
import com.lumendome.player.failover.Hedge.Step;
import com.lumendome.player.failover.MovePolicy.Motive;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Slowness;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Describes the player's sites to the {@link Hedge} rule, and does what it says. */
public final class BaseSearch {
  /** Promise 5 makes a site's silence a deadline too. */
  public static final long RESUME_US = 3_000_000;

  /**
   * So many sites are dialed at once in place of a newcomer's first, if that is gone. One leaves
   * too little time for a second fault, and all would overload them in a rush.
   */
  private static final int EARLY_DIALS = 2;

  private static final long NEVER = Long.MAX_VALUE;

  private final Connections connections;
  private final MovePolicy policy;
  private final KnownSites sites;
  private final Deadline deadline;
  private final DialBudget nearBudget;
  private final DialBudget refugeBudget;

  /** Since when another site has been needed. */
  private long sinceUs = NEVER;

  /** When the player last heard the site that served it. */
  private long servedAtUs = NEVER;

  /** Whether a site has admitted the player, or has failed to answer it. */
  private boolean displaced;

  private record Candidate(Source source, String address, @Nullable SiteConnection connection) {}

  BaseSearch(
      Connections connections,
      MovePolicy policy,
      KnownSites sites,
      Deadline deadline,
      DialBudget nearBudget,
      DialBudget refugeBudget) {
    this.connections = connections;
    this.policy = policy;
    this.sites = sites;
    this.deadline = deadline;
    this.nearBudget = nearBudget;
    this.refugeBudget = refugeBudget;
  }

  void tick(long nowUs) {
    SiteConnection playing = connections.playing();
    servedAtUs = playing != null && playing.delivered ? playing.heardAtUs : servedAtUs;
    displaced |= playing != null;
    rejoin(nowUs);
    if (policy.motive() == Motive.NONE && deadline.slackUs() > Hedge.HORIZON_US) {
      sinceUs = NEVER;
      if (deadline.isSafe() && !policy.isInTrouble()) {
        sites.atEase();
      }
      return;
    }
    sinceUs = Math.min(sinceUs, nowUs);
    Step step;
    do {
      step = takeStep(nowUs);
    } while (step.source() >= 0);
    if (step.action() == Hedge.Action.NOTHING) {
      sinceUs = NEVER;
      return;
    }
    for (SiteConnection standby : connections.all()) {
      // A site drops a question that comes too soon after the last, so it is repeated.
      if (isUnproven(standby, nowUs)
          && (standby.pingedAtUs < sinceUs
              || nowUs - standby.pingedAtUs >= Hedge.PATIENCE_US * 2)) {
        connections.ping(standby, nowUs);
      }
    }
  }

  /** A site has broken a connection, or has let it run out of time. */
  void displaced() {
    displaced = true;
  }

  /** A rival has taken the site, which is well. So the player goes on as a newcomer would. */
  void beginAgain() {
    servedAtUs = NEVER;
  }

  /**
   * After a dropout, TCP may leave the old connection silent for seconds more. A fresh one that the
   * site has answered takes its place, even if another site feeds the player meanwhile.
   */
  private void rejoin(long nowUs) {
    SiteConnection playing = connections.playing();
    if (playing == null || !deadline.isSilent(playing) || policy.motive() == Motive.LOST) {
      return;
    }
    SiteConnection twin =
        connections.first(
            it ->
                it.state == State.STANDBY
                    && connections.isTwin(it)
                    && it.heardAtUs >= playing.silentFromUs());
    if (twin != null) {
      connections.ask(twin, new Plea(Need.DISPLACED, false), nowUs);
    }
  }

  private Step takeStep(long nowUs) {
    Motive motive = policy.motive();
    long slackUs = deadline.slackUs();
    if (connections.all().size() <= EARLY_DIALS
        && connections.first(it -> it.asks() && isGone(it, nowUs)) != null) {
      slackUs = 0;
    } else if (motive.isLoss()) {
      slackUs = servedAtUs == NEVER ? slackUs : Math.min(slackUs, servedAtUs + RESUME_US - nowUs);
    } else if (slackUs <= Hedge.HORIZON_US) {
      motive = Motive.NONE; // A better place can wait.
    }
    List<Candidate> candidates = candidates(motive, nowUs);
    Step step =
        Hedge.next(
            new Hedge.Outlook(
                slackUs,
                motive != Motive.NONE,
                deadline.needsSecondCopy(),
                deadline.roundTripUs(),
                deadline.lateUs(),
                candidates.stream().map(Candidate::source).collect(toList())));
    if (step.source() >= 0) {
      displaced |= connections.first(it -> it.asks() && deadline.isOverdue(it)) != null;
      Need need = step.lastResort() ? Need.LAST_RESORT : displaced ? Need.DISPLACED : Need.NEWCOMER;
      Plea plea = motive == Motive.VOLUNTARY ? policy.voluntaryPlea() : new Plea(need, false);
      turnTo(candidates.get(step.source()), plea, nowUs);
    }
    return step;
  }

  /**
   * A busy site's machine still answers TCP at once, and to dial around it early would only spread
   * the rush. One that does not is gone, so a newcomer has nothing to wait for.
   */
  private boolean isGone(SiteConnection it, long nowUs) {
    return servedAtUs == NEVER
        && it.isUnreached()
        && nowUs - deadline.lateUs() - it.helloAtUs >= Hedge.PATIENCE_US;
  }

  private void turnTo(Candidate site, Plea plea, long nowUs) {
    DialBudget budget = budgetFor(site.address);
    if (site.connection == null) {
      budget.spend(isBurdened(site.address) && budget.allows(true, nowUs), nowUs);
      sites.dialed(site.address, nowUs);
      connections.dial(site.address, plea, mayAskInHello(site.address), nowUs);
      return;
    }
    // A site that is a little late may still be the first, but a viewer must not hold many places.
    for (SiteConnection other : connections.all()) {
      if (other.media != null
          && !other.equals(connections.playing())
          && (deadline.waitedUs(other) >= KnownSites.RETRY_US
              || other.pace.slowness() == Slowness.NO_SOURCE)) {
        sites.failed(other.address, nowUs);
        sites.holdOff(other.address, nowUs);
        connections.withdraw(other);
      }
    }
    if (sites.wasTriedInVain(site.address)) {
      budget.spend(false, nowUs);
    }
    connections.ask(site.connection, plea, nowUs);
  }

  /**
   * That saves a round trip. But it could displace the player's own connection, or bring bytes that
   * come meanwhile, so all who have been asked must be other sites, and silent with time short.
   */
  private boolean mayAskInHello(String address) {
    return connections.all().stream()
        .filter(SiteConnection::asks)
        .allMatch(
            it ->
                deadline.slackUs() <= Hedge.HORIZON_US
                    && it.state == State.ASKED
                    && deadline.isSilent(it)
                    && !it.address.equals(address));
  }

  private List<Candidate> candidates(Motive motive, long nowUs) {
    SiteConnection playing = connections.playing();
    List<Candidate> candidates = new ArrayList<>();
    String again = null;
    for (String address : sites.ranked(this::isUnanswered, nowUs)) {
      boolean welcome = policy.wouldTry(address, motive, nowUs) && !sites.isHeldOff(address, nowUs);
      boolean poor = motive != Motive.VOLUNTARY && sites.isPoor(address, nowUs);
      boolean mayTry =
          welcome && (!sites.wasTriedInVain(address) || budgetFor(address).allows(false, nowUs));
      boolean mayDial = welcome && canPayFor(address, nowUs);
      for (SiteConnection it : connections.all()) {
        if (it.address.equals(address)) {
          // A move that can wait is worth one handshake.
          mayDial &= isWrittenOff(it, nowUs) && (motive != Motive.VOLUNTARY || it.isSpare());
          if (it.asks() || (mayTry && (!connections.isTwin(it) || isPlayingSilent()))) {
            boolean leaving = it.equals(playing) && it.delivered && motive != Motive.NONE;
            candidates.add(new Candidate(describe(it, poor, leaving, nowUs), address, it));
          }
        }
      }
      if (mayDial && !isBurdened(address)) {
        candidates.add(closed(address, poor));
      } else if (mayDial
          && (again == null || sites.dialedAtUs(address) < sites.dialedAtUs(again))) {
        again = address;
      }
    }
    // Burdened sites take turns, since nothing says which of them will come back first.
    if (again != null) {
      candidates.add(closed(again, true));
    }
    return candidates;
  }

  private boolean isUnanswered(String address) {
    return connections.first(
            it ->
                it.address.equals(address) && (it.state == State.DIALING || it.heardAtUs < sinceUs))
        != null;
  }

  private static Candidate closed(String address, boolean poor) {
    return new Candidate(new Source(Stage.CLOSED, 0, poor, Slowness.NONE), address, null);
  }

  /** A site that the player is leaving is not waited for. */
  private Source describe(SiteConnection it, boolean poor, boolean leaving, long nowUs) {
    return switch (it.state) {
      case DIALING ->
          new Source(
              it.asks() ? Stage.DIALED_TO_ASK : Stage.DIALED,
              isGone(it, nowUs) ? NEVER : nowUs - it.helloAtUs,
              poor,
              Slowness.NONE);
      case ASKED ->
          new Source(
              it.delivered ? Stage.FEEDING : Stage.ASKED,
              leaving ? NEVER : deadline.waitedUs(it),
              poor,
              deadline.isSilent(it) ? Slowness.NONE : it.pace.slowness());
      case RESTING -> new Source(Stage.PINGED, nowUs - it.heardAtUs, poor, Slowness.NONE);
      case STANDBY ->
          isUnproven(it, nowUs)
              ? new Source(Stage.PINGED, nowUs - sinceUs, poor, Slowness.NONE)
              : new Source(Stage.READY, 0, poor, it.pace.slowness());
    };
  }

  /**
   * While there is slack, silence may be a dropout of the viewer's own link, which a standby's
   * answer rules out. No proof is needed once the fault is known, unless it has left a ping open.
   */
  private boolean isUnproven(SiteConnection standby, long nowUs) {
    boolean inDoubt = policy.motive() == Motive.IN_DOUBT && deadline.slackUs() > Hedge.HORIZON_US;
    long expectedUs = Hedge.expectedUs(Stage.PINGED, deadline.roundTripUs(), deadline.lateUs());
    return standby.state == State.STANDBY
        && standby.heardAtUs < sinceUs
        && (inDoubt || (standby.pingedAtUs > standby.heardAtUs && nowUs - sinceUs >= expectedUs));
  }

  /** Whether a fresh connection to its site might do better. */
  private boolean isWrittenOff(SiteConnection it, long nowUs) {
    long quietUs = nowUs - deadline.lateUs() - Math.max(it.heardAtUs, it.helloAtUs);
    boolean awaited =
        it.state != State.STANDBY
            || (isUnproven(it, nowUs)
                && nowUs - deadline.lateUs() - sinceUs >= KnownSites.RETRY_US);
    return awaited && quietUs >= KnownSites.RETRY_US;
  }

  /**
   * A dead region must not use up the dials that lead out of it. A newcomer has one budget for all,
   * since its sites are more often silent for a rush, which more dials would only spread.
   */
  private DialBudget budgetFor(String address) {
    return servedAtUs != NEVER && sites.isRefuge(address) ? refugeBudget : nearBudget;
  }

  private boolean canPayFor(String address, long nowUs) {
    DialBudget budget = budgetFor(address);
    if (isBurdened(address) && isLapsed(address, nowUs)) {
      return budget.allows(false, nowUs) || budget.lends(nowUs);
    }
    return budget.allows(isBurdened(address), nowUs);
  }

  /** Whether no dial can still be waiting there, to be answered when the site comes back. */
  private boolean isLapsed(String address, long nowUs) {
    return nowUs - sites.dialedAtUs(address) >= Failover.DEAD_US;
  }

  private boolean isBurdened(String address) {
    return sites.isBurdened(address)
        || (connections.isOpenTo(address) && !deservesSecondDial(address));
  }

  /**
   * A connection that TCP has made may be deep in its backoff, or its site may have restarted.
   * While a dial elsewhere reaches nobody, there is more wrong than a rush, and such a site gets a
   * second dial without waiting for a full budget.
   */
  private boolean deservesSecondDial(String address) {
    List<SiteConnection> own =
        connections.all().stream().filter(it -> it.address.equals(address)).collect(toList());
    return own.size() == 1
        && !own.get(0).isUnreached()
        && connections.first(SiteConnection::isUnreached) != null;
  }

  private boolean isPlayingSilent() {
    SiteConnection playing = connections.playing();
    return playing != null && deadline.isSilent(playing);
  }
}
