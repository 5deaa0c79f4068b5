package com.lumendome.player.failover;

import com.lumendome.player.Dialer;
import com.lumendome.player.Holdup;
import com.lumendome.player.Objections;
import com.lumendome.player.PlayerConfig;
import com.lumendome.player.PlayerException;
import com.lumendome.player.Randomness;
import com.lumendome.player.connection.Connections;
import com.lumendome.player.connection.Deadline;
import com.lumendome.player.connection.KnownSites;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.player.connection.SiteConnection.State;
import com.lumendome.player.failover.MovePolicy.Motive;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Slowness;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the player served. The {@link BaseSearch} gets base layer from whichever site can deliver
 * it in time, and the {@link MovePolicy} chooses among those where to bid. This class tells them
 * what becomes of each connection.
 */
public final class Failover {
  /**
   * A site closes a silent connection long before this, though the player may never hear of it. A
   * dial gets as long, since a busy site takes its callers in turn.
   */
  public static final long DEAD_US = 10_000_000;

  private final KnownSites sites;
  private final Connections connections;
  private final Deadline deadline;
  private final DialBudget budget;
  private final VoluntaryMoves moves;
  private final MovePolicy policy;
  private final BaseSearch search;
  private final StandbyKeeper standby;
  private final Objections objections = new Objections();
  private final Rivalry rivalry = new Rivalry();

  /** Whether the player is paused or at the end, and needs nothing of a site. */
  private boolean content;

  /** Whether the viewer has closed the player, which only has its trace left to save. */
  private boolean leaving;

  private long servedAtUs = Long.MAX_VALUE;
  private @Nullable String lastFailure;
  private @Nullable PlayerException verdict;
  private List<String> supersededAt = List.of();

  public Failover(
      PlayerConfig config, Connections.Opener opener, Deadline deadline, Randomness random) {
    this.deadline = deadline;
    budget = new DialBudget(random);
    connections = new Connections(opener, this::home);
    sites = new KnownSites(config.sites(), config.refuges(), connections::isOpenTo, random);
    moves = new VoluntaryMoves(sites, random);
    policy = new MovePolicy(connections, sites, deadline, moves);
    search = new BaseSearch(connections, policy, sites, deadline, budget, new DialBudget(random));
    standby = new StandbyKeeper(connections, sites, deadline, budget, random);
  }

  /** Takes the fleet's choice of a home, before any site has been asked. */
  public void follow(SiteMessage.Directions directions) {
    sites.beginAt(directions.sites(), directions.refuges());
  }

  public KnownSites sites() {
    return sites;
  }

  private String home() {
    return sites.home();
  }

  /** Chooses where to bid, and returns that connection if it is another than before. */
  public @Nullable SiteConnection choose(long nowUs) {
    policy.tick(nowUs);
    SiteConnection before = connections.playing();
    for (SiteConnection other : connections.all()) {
      if (other.media != null && !other.equals(connections.playing())) {
        review(other, nowUs);
      }
    }
    SiteConnection playing = connections.playing();
    return playing == null || playing.equals(before) ? null : playing;
  }

  /** Asks and dials. Returns why the player must stop for good, if it must. */
  public @Nullable PlayerException search(long nowUs) {
    for (SiteConnection it : connections.all()) {
      if (nowUs - it.heardAtUs >= DEAD_US) {
        failed(it, "no answer", nowUs);
      } else if (it.media != null
          && !deadline.isSilent(it)
          && deadline.waitedUs(it) >= DEAD_US
          && (it.pace.slowness() == Slowness.NONE
              || it.pace.slowness() == Slowness.SOURCES_CROWDED)) {
        failed(it, "no video", nowUs);
      }
    }
    if (verdict == null && objections.pending()) {
      verdict = objections.verdict(isWelcome(nowUs), sites.size(), nowUs);
    }
    if (content && rivalry.isDisplaced()) {
      servedAtUs = nowUs;
      lastFailure = null;
    } else if (verdict == null) {
      search.tick(nowUs);
      boolean troubled = policy.isInTrouble();
      standby.tick(!troubled && policy.motive() == Motive.NONE && deadline.isSafe(), nowUs);
      servedAtUs = troubled ? Math.min(servedAtUs, nowUs) : nowUs;
      lastFailure = troubled ? lastFailure : null;
    }
    return verdict;
  }

  /** The connection that the player bids on. */
  public @Nullable SiteConnection playing() {
    return connections.playing();
  }

  public List<SiteConnection> all() {
    return connections.all();
  }

  /** Null for a connection that the player has closed. */
  public @Nullable SiteConnection find(Dialer.Connection socket) {
    return connections.find(socket);
  }

  /** Why no site serves the player; null while one does. A short silence is not worth telling. */
  public @Nullable String trouble(long nowUs) {
    boolean fed = connections.first(it -> it.media != null && !deadline.isOverdue(it)) != null;
    if (lastFailure != null || nowUs - Deadline.SAFE_US < servedAtUs || fed) {
      return lastFailure;
    }
    if (connections.first(it -> it.pace.slowness() == Slowness.NO_SOURCE) != null) {
      return "the sites cannot reach the show's origins";
    }
    return holdup(nowUs).kind() == Holdup.Kind.UNANSWERED
        ? "no site answers"
        : "no site sends video";
  }

  /** The likeliest reason that base layer is missing, if it is. */
  public Holdup holdup(long nowUs) {
    SiteConnection slowed =
        connections.first(it -> isServing(it, nowUs) && it.pace.slowness() != Slowness.NONE);
    SiteConnection serving =
        slowed != null ? slowed : connections.first(it -> isServing(it, nowUs));
    if (serving != null) {
      return new Holdup(Holdup.Kind.SERVED, serving.site, serving.pace.slowness());
    }
    SiteConnection waitedAt =
        connections.first(it -> it.state == State.ASKED && !deadline.isSilent(it));
    return waitedAt == null
        ? new Holdup(Holdup.Kind.UNANSWERED, "", Slowness.NONE)
        : new Holdup(Holdup.Kind.UNWELCOMED, waitedAt.address, Slowness.NONE);
  }

  public void learnNeighbors(SiteConnection from, List<Neighbor> neighbors) {
    from.neighbors = neighbors;
    learn(from, neighbors);
  }

  public void learnRefuges(SiteConnection from, List<Neighbor> refuges) {
    from.refuges = refuges;
    learn(from, refuges);
  }

  /** The lists that count are those of the site that plays or, while none does, those of home. */
  private void learn(SiteConnection from, List<Neighbor> others) {
    SiteConnection playing = connections.playing();
    if (playing == null ? from.address.equals(sites.home()) : playing.equals(from)) {
      sites.centerOn(from);
    }
    sites.learn(others);
  }

  /** A site that has refused the player now keeps a place for it. */
  public void called(SiteConnection from) {
    sites.called(from.address);
  }

  /**
   * Follows the playing site's advice, once enough is in hand, unless the player has other plans.
   *
   * @param address empty for home
   */
  public void moveTo(SiteConnection from, String address, long nowUs) {
    String target = address.isEmpty() ? sites.home() : address;
    if (from.equals(connections.playing())
        && !from.address.equals(target)
        && policy.motive() == Motive.NONE) {
      moves.invite(target, nowUs);
    }
  }

  /** The site that has told the player of its rival is known to be well, so it comes first. */
  public Stream<String> sitesForUploads(long nowUs) {
    return Stream.concat(supersededAt.stream(), sites.ranked(it -> false, nowUs).stream());
  }

  public Rivalry rivalry() {
    return rivalry;
  }

  /** A site has found nothing wrong with the ticket but its time, so the wait is no trouble. */
  public void awaitOpening() {
    objections.clear();
    servedAtUs = Long.MAX_VALUE;
    lastFailure = null;
  }

  public void giveUp(PlayerException why) {
    verdict = why;
  }

  public long triesHomeAtUs() {
    return moves.triesHomeAtUs();
  }

  public void leave() {
    leaving = true;
  }

  public void content(boolean latest) {
    content = latest;
  }

  /**
   * A site that was late for want of CPU is not lost. The dials that went out meanwhile most likely
   * wait in such queues too, so all but one are called off before they cost a handshake: the oldest
   * that has reached its site.
   */
  public void paced(SiteConnection connection, Pace pace, long nowUs) {
    boolean news = !pace.equals(connection.pace);
    connections.paced(connection, pace, nowUs);
    if (news && connection.asks() && pace.slowness() == Slowness.SHORT_OF_CPU) {
      connections.all().stream()
          .filter(it -> it.state == State.DIALING)
          .sorted(Comparator.comparing(SiteConnection::isUnreached))
          .skip(1)
          .forEach(connections::close);
    }
  }

  public void ready(SiteConnection connection, Ready ready, long nowUs) {
    connections.ready(connection, ready);
    sites.learn(List.of(new Neighbor(connection.address, ready.room())));
    if (connections.isTwin(connection) && !connection.asks() && !policy.isInTrouble()) {
      moves.alreadyAt(connection.address);
      sites.failed(connection.address, nowUs);
      connections.close(connection);
    }
  }

  /** Returns whether the player has asked for this. */
  public boolean welcomed(SiteConnection connection, long nowUs) {
    if (connection.asks()) {
      connections.answered(connection, nowUs);
    }
    return connection.asks();
  }

  /** The site has sent a piece of the base layer that the player needs next. */
  public void fed(SiteConnection connection, long nowUs) {
    connection.fedAtUs = nowUs;
    connection.progressAtUs = nowUs;
    if (connection.equals(connections.playing())) {
      policy.fed();
    }
  }

  public void baseCame(int bytes, long nowUs) {
    deadline.baseCame(bytes, nowUs);
  }

  public void linkBusy(long nowUs) {
    deadline.linkBusy(nowUs);
  }

  public void goodbye(SiteConnection connection, Goodbye goodbye, long nowUs) {
    switch (goodbye.reason()) {
      case FULL -> refused(connection, goodbye, nowUs);
      case IDLE -> idle(connection, goodbye, nowUs);
      case BAD_TICKET -> objected(connection, PlayerException.Kind.BAD_TICKET, goodbye, nowUs);
      case UNKNOWN_SHOW -> objected(connection, PlayerException.Kind.UNKNOWN_SHOW, goodbye, nowUs);
      case BAD_MESSAGE -> objected(connection, PlayerException.Kind.PROTOCOL, goodbye, nowUs);
      case SUPERSEDED -> superseded(connection, goodbye, nowUs);
    }
  }

  /** The site broke the connection, or the player no longer trusts it. */
  public void failed(SiteConnection connection, String cause, long nowUs) {
    search.displaced();
    sites.failed(connection.address, nowUs);
    drop(connection, cause, nowUs);
  }

  /** No site has refused the new ticket. */
  public void closeForNewTicket() {
    objections.clear();
    closeToDialAgain();
  }

  /** Refusals of the ticket stand, unless a site serves the player in spite of them. */
  public void closeForNewCamera(long nowUs) {
    if (!objections.concernTheTicket() || isWelcome(nowUs)) {
      objections.clear();
    }
    closeToDialAgain();
  }

  /**
   * That site has refused a camera and not the viewer, whose place it keeps. Nothing may delay it.
   */
  public void takeBackPlaceAt(String address, long nowUs) {
    sites.called(address);
    sites.returnTo(address);
    budget.allowOne(nowUs);
  }

  /** The site that plays keeps the viewer's place for a few seconds, so it is dialed first. */
  private void closeToDialAgain() {
    verdict = null;
    SiteConnection playing = connections.playing();
    if (playing != null) {
      sites.returnTo(playing.address);
    }
    close();
  }

  public void close() {
    connections.all().forEach(connections::close);
  }

  /** Of a site that has welcomed the player, and is not the one that it bids at. */
  private void review(SiteConnection other, long nowUs) {
    SiteConnection playing = connections.playing();
    // The registrars would turn down its claim. It must be asked anew, once there is time.
    boolean outranked = connections.counters().isOutranked(other.hello.counter());
    // With no other site to give up, the seat may as well be claimed at the welcome.
    boolean first = playing == null && other.equals(connections.first(SiteConnection::asks));
    // A second welcome from the playing site means that it has ended the first connection.
    boolean wanted = connections.isTwin(other) || (other.delivered ? hasWon(other) : first);
    if (wanted && !outranked && !isRejoiningElsewhere(other)) {
      play(other, nowUs);
    } else if (other.delivered && other.askedToLeave() && policy.motive() == Motive.DRAINED) {
      sites.failed(other.address, nowUs);
      connections.withdraw(other);
    } else if ((outranked && deadline.isSafe()) || (playing != null && !isNeeded(other, playing))) {
      connections.withdraw(other);
    }
  }

  /** A move rests the playing site, whose first segment may be just behind the other's. */
  private boolean hasWon(SiteConnection other) {
    SiteConnection playing = connections.playing();
    boolean racing =
        playing != null && !playing.delivered && deadline.awaits(other.hello.playhead().baseFrom());
    return !racing && policy.prefers(other);
  }

  /** The site that has played is given its time to deliver on a fresh connection. */
  private boolean isRejoiningElsewhere(SiteConnection other) {
    return !other.rejoins
        && connections.first(
                it ->
                    it.rejoins
                        && it.asks()
                        && !deadline.isOverdue(it)
                        && !(it.delivered && it.equals(connections.playing())))
            != null;
  }

  /** A second site stays for one whole segment, and longer only while its copies are needed. */
  private boolean isNeeded(SiteConnection other, SiteConnection playing) {
    if (policy.motive().isLoss() || deadline.isSilent(playing)) {
      return true;
    }
    if (deadline.isSafe()) {
      return policy.motive() != Motive.NONE && !other.delivered;
    }
    return policy.motive() != Motive.NONE
        // Only a piece that has just come shows that the playing site has not stopped.
        || playing.fedAtUs < Math.max(other.helloAtUs, other.fedAtUs)
        // Until a whole segment has come, a slow link cannot be told from a new connection.
        || deadline.awaits(other.hello.playhead().baseFrom())
        || deadline.isOverdue(playing)
        || deadline.needsSecondCopy();
  }

  private void play(SiteConnection connection, long nowUs) {
    SiteConnection old = connections.playing();
    if (old != null && (policy.motive() != Motive.VOLUNTARY || policy.isInTrouble())) {
      sites.failed(old.address, nowUs);
    }
    if (old != null && policy.isBlamed() && !old.address.equals(connection.address)) {
      moves.fled(old.address, nowUs);
    }
    if (old != null && deadline.isSilent(old) && deadline.isSafe()) {
      connections.close(old);
    }
    connections.play(connection);
    sites.centerOn(connection);
    rivalry.wantsSite();
    moves.moved(connection, nowUs);
    standby.moved(nowUs);
    policy.moved();
    policy.tick(nowUs);
  }

  /** The site is well, so it may be asked as a last resort at once, unless this was that. */
  private void refused(SiteConnection connection, Goodbye goodbye, long nowUs) {
    if (connection.hello.need() == Need.LAST_RESORT) {
      sites.holdOff(connection.address, nowUs);
    }
    sites.refused(connection.address, nowUs);
    moves.turnedDown(connection.address);
    blame(connection, goodbye.cause());
    if (connection.state == State.ASKED && connection.media == null) {
      connections.refused(connection);
    } else {
      sites.ended(connection, nowUs);
      connections.close(connection);
    }
  }

  private void objected(
      SiteConnection connection, PlayerException.Kind kind, Goodbye goodbye, long nowUs) {
    if (goodbye.untilOpenMs() > 0) {
      objections.clear(); // Nothing is wrong with the ticket but its time.
    } else {
      objections.add(connection.address, new PlayerException(kind, goodbye.cause()), nowUs);
    }
    failed(connection, goodbye.cause(), nowUs);
  }

  private void idle(SiteConnection connection, Goodbye goodbye, long nowUs) {
    SiteConnection playing = connections.playing();
    if (isRival(connection, goodbye) && (playing == null || playing.equals(connection))) {
      rivalry.displaced();
    }
    drop(connection, goodbye.cause(), nowUs);
  }

  private boolean isRival(SiteConnection loser, Goodbye goodbye) {
    return goodbye.counter() > 0
        && !loser.isSpare()
        && !connections.counters().isOwn(goodbye.counter());
  }

  /**
   * A player that has just started passes its predecessor. An established one gives way, unless it
   * still bids at another site, which will say so if the other player lasts. A site without
   * registrars may never learn of that, so the player then compares the counters itself. One that
   * is leaving contests nothing, and saves its trace at any site that will take it.
   */
  private void superseded(SiteConnection connection, Goodbye goodbye, long nowUs) {
    boolean rival = !leaving && isRival(connection, goodbye);
    boolean established = rivalry.isEstablished();
    SiteConnection playing = connections.playing();
    boolean beaten =
        playing == null
            || playing.equals(connection)
            || (playing.cutOffForUs(nowUs) > 0 && goodbye.counter() > playing.hello.counter());
    if (rival && established && beaten) {
      verdict = new PlayerException(PlayerException.Kind.SUPERSEDED, goodbye.cause());
      supersededAt = List.of(connection.address);
      connections.close(connection);
    } else if (rival && !established && goodbye.counter() >= connection.hello.counter()) {
      connections.counters().pass(goodbye.counter());
      search.beginAgain();
      connections.close(connection);
    } else {
      drop(connection, goodbye.cause(), nowUs);
    }
  }

  /** A site that drops each connection at once must not be dialed in a tight loop. */
  private void drop(SiteConnection connection, String cause, long nowUs) {
    blame(connection, cause);
    sites.holdOff(connection.address, connection.helloAtUs);
    sites.ended(connection, nowUs);
    moves.turnedDown(connection.address);
    connections.close(connection);
  }

  private void blame(SiteConnection connection, String cause) {
    lastFailure = connection.isSpare() ? lastFailure : connection.address + ": " + cause;
  }

  /** Whether some site has welcomed the player, and still speaks. */
  private boolean isWelcome(long nowUs) {
    return connections.first(it -> isServing(it, nowUs)) != null;
  }

  private static boolean isServing(SiteConnection it, long nowUs) {
    return it.media != null && nowUs - it.heardAtUs < Deadline.SAFE_US;
  }
}
