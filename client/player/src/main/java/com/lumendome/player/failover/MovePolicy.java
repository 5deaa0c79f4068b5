package com.lumendome.player.failover;

import static com.lumendome.media.Numbers.clamp;

import com.lumendome.player.connection.Connections;
import com.lumendome.player.connection.Connections.Plea;
import com.lumendome.player.connection.Deadline;
import com.lumendome.player.connection.KnownSites;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.player.connection.SiteConnection.State;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Slowness;

/**
 * Decides where to bid. That is a matter of sharp tiles and can wait, since the base layer comes
 * from anywhere meanwhile.
 *
 * <p>Silence alone does not say whose fault it is: TCP can take over a second to recover from a
 * short dropout of the viewer's own link. If a standby has lost the playing site too, the player
 * moves at once. If not, silence counts against the site only while another connection works. So
 * does the time for which it speaks and sends no base layer that is due.
 */
final class MovePolicy {
  /** More than TCP's backoff adds to a dropout of 600 ms, or to three losses in a row. */
  private static final long MAX_BLAME_US = 1_500_000;

  /**
   * A site that is short of CPU may be this late with its viewers and its neighbors alike. By then
   * its seats have lapsed, so to wait longer could save no sharp tile.
   */
  private static final long STRAINED_SILENCE_US = 1_000_000;

  /** Blame fades this many times slower than it grows, so that short silences add up. */
  private static final int FADING = 4;

  /** Long enough for the site to hear whether its neighbors are cut off too, and say so. */
  private static final long CUT_OFF_US = 800_000;

  /**
   * If the viewer's own registrars are down, every site seems well and none can seat it. So each
   * move that finds no seat makes the next wait so many times longer, up to 205 s.
   */
  private static final int CUT_OFF_BACKOFF = 4;

  private static final long LONGEST_CUT_OFF_US = 256 * CUT_OFF_US;

  private static final int MAX_BAD_TILES = 8;

  /** Why the player wants another site. */
  enum Motive {
    NONE,
    /** The site has yet to deliver, or is silent and nobody has said whose fault that is. */
    IN_DOUBT,
    /** There is no site, or it is dead or out of reach, or it sends no base layer. */
    LOST,
    DRAINED,
    /** The site sends the base layer, but has no seats or only bad sharp tiles. */
    NO_SHARP_TILES,
    /** One site alone will do; see {@link VoluntaryMoves}. */
    VOLUNTARY;

    boolean isLoss() {
      return this == IN_DOUBT || this == LOST;
    }
  }

  private final Connections connections;
  private final KnownSites sites;
  private final Deadline deadline;
  private final VoluntaryMoves moves;
  private Motive motive = Motive.LOST;
  private long tickedAtUs;
  private long blameUs;
  private boolean blamed;
  private long cutOffPatienceUs = CUT_OFF_US;

  /** The playing site has spoken and sent no base layer when that was due, and none since. */
  private boolean starves;

  MovePolicy(Connections connections, KnownSites sites, Deadline deadline, VoluntaryMoves moves) {
    this.connections = connections;
    this.sites = sites;
    this.deadline = deadline;
    this.moves = moves;
  }

  Motive motive() {
    return motive;
  }

  /** Whether the playing site is not to be relied on, though it may be the viewer's link. */
  boolean isInTrouble() {
    SiteConnection playing = connections.playing();
    return playing == null || motive.isLoss() || starves || deadline.isSilent(playing);
  }

  /**
   * Whether the playing site has long kept the player short, though nobody says that it is dead.
   */
  boolean isBlamed() {
    return blamed;
  }

  Plea voluntaryPlea() {
    return new Plea(Need.NEWCOMER, moves.isInvited());
  }

  void tick(long nowUs) {
    SiteConnection playing = connections.playing();
    if (playing != null && playing.isSeated()) {
      cutOffPatienceUs = CUT_OFF_US;
    }
    motive = playing == null ? Motive.LOST : judge(playing, nowUs);
    if (motive != Motive.VOLUNTARY && motive != Motive.NONE) {
      moves.end();
    }
    tickedAtUs = nowUs;
  }

  /** Whether a site is worth a try for this motive. */
  boolean wouldTry(String address, Motive why, long nowUs) {
    return switch (why) {
      case NONE, IN_DOUBT, LOST -> true;
      // The player is being served, so it leaves alone a site that has just failed it.
      case DRAINED -> !sites.hasFailed(address, nowUs);
      case NO_SHARP_TILES -> !sites.isPoor(address, nowUs);
      case VOLUNTARY -> address.equals(moves.destination());
    };
  }

  /** Whether to bid from now on at a site that has delivered base layer. */
  boolean prefers(SiteConnection other) {
    SiteConnection playing = connections.playing();
    if (playing == null || !playing.delivered) {
      return true;
    }
    return switch (motive) {
      case NONE, IN_DOUBT -> false;
      case LOST, NO_SHARP_TILES -> true;
      case DRAINED -> !other.askedToLeave();
      case VOLUNTARY ->
          other.address.equals(moves.destination()) && other.isInvited() == moves.isInvited();
    };
  }

  /** The playing site has sent base layer. */
  void fed() {
    starves = false;
  }

  /** The player bids on another connection now. */
  void moved() {
    if (motive == Motive.NO_SHARP_TILES) {
      cutOffPatienceUs = Math.min(LONGEST_CUT_OFF_US, CUT_OFF_BACKOFF * cutOffPatienceUs);
    }
    blameUs = 0;
    blamed = false;
    starves = false;
  }

  private Motive judge(SiteConnection playing, long nowUs) {
    boolean silent = deadline.isSilent(playing);
    // Sources that all sites share are nobody's fault.
    starves =
        (starves || (!silent && deadline.isOverdue(playing)))
            && playing.pace.slowness() != Slowness.SOURCES_CROWDED;
    boolean vouched = false;
    boolean lost = false;
    boolean linkWorks = false;
    if (silent) {
      lost = connections.first(it -> it.hasLost(playing)) != null;
      long fromUs = playing.silentFromUs();
      linkWorks =
          connections.first(it -> it.state != State.DIALING && it.heardAtUs >= fromUs) != null;
      // A site that has crashed and restarted is vouched for too, so the word leaves time to
      // resume.
      vouched =
          nowUs - playing.heardAtUs < Hedge.HORIZON_US
              && connections.first(it -> it.heardAtUs >= fromUs && it.vouchesFor(playing)) != null;
    }
    long sinceUs = nowUs - tickedAtUs;
    blameUs += (silent ? lost || linkWorks : starves) ? sinceUs : silent ? 0 : -sinceUs / FADING;
    blameUs = clamp(blameUs, 0, MAX_BLAME_US);
    // A site that flaps speaks now and then, which must not call the search off.
    blamed = blamed ? blameUs > MAX_BLAME_US / 2 : blameUs == MAX_BLAME_US;
    boolean mayBeLate = playing.isStrained() && nowUs - playing.heardAtUs < STRAINED_SILENCE_US;
    if ((lost && !mayBeLate) || blamed || (silent && playing.askedToLeave())) {
      return Motive.LOST;
    }
    if (!playing.delivered || (silent ? !vouched : deadline.isMissed(playing))) {
      return Motive.IN_DOUBT;
    }
    if (playing.askedToLeave()) {
      return Motive.DRAINED;
    }
    if (playing.cutOffForUs(nowUs) >= cutOffPatienceUs || playing.badTiles >= MAX_BAD_TILES) {
      return Motive.NO_SHARP_TILES;
    }
    boolean mayGo = moves.isUnderWay(nowUs) && deadline.inHandUs() >= Deadline.SAFE_US;
    return mayGo ? Motive.VOLUNTARY : Motive.NONE;
  }
}
