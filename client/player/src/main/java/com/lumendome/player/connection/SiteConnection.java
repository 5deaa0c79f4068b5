package com.lumendome.player.connection;

import com.lumendome.player.Bidding;
import com.lumendome.player.Dialer;
import com.lumendome.player.buffer.MediaChecker;
import com.lumendome.player.clock.ClockLead;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Standing;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the player knows of one connection. */
public final class SiteConnection {
  /** More bids than can be unanswered in a round trip. */
  private static final int REMEMBERED_BIDS = 64;

  /**
   * A site is silent after this many beats' time: 350 ms as a rule, which is as long as neighbors
   * take to miss it. One that has asked for slower beats is later with them too.
   */
  private static final double SILENT_BEATS = 1.75;

  /** A site that has heard no bid for this long has missed at least one. */
  private static final long UNHEARD_US = 2 * Bidding.MAX_GAP_US;

  private static final long NEVER = Long.MAX_VALUE;
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  /** Only {@link Connections} changes it. */
  public enum State {
    /** The site has yet to answer. */
    DIALING,
    /** The site holds neither a place nor a seat for the viewer. */
    STANDBY,
    /** The site has been asked for base layer. */
    ASKED,
    /** It is on its way back to being a standby, and what it sends meanwhile is dropped. */
    RESTING
  }

  public final Dialer.Connection socket;
  public final String address;
  public State state = State.DIALING;

  /** The latest hello, which each ask replaces, and when that was sent. */
  public Hello hello;

  public long helloAtUs;
  public long heardAtUs;
  public long pingedAtUs = LONG_AGO;

  /** The site's id; empty until it has said. */
  public String site = "";

  /** Whether the site has asked for reports that name what was played. */
  public boolean wantsParts;

  /** Whether the reporter has taken over the closing of its socket. */
  public boolean keptForLastReport;

  public Pace pace = Pace.USUAL;
  public List<Neighbor> neighbors = List.of();
  public List<Neighbor> refuges = List.of();

  /** Of a standby: the ids of the sites that it hears from, and of those that it has just lost. */
  List<String> hears = List.of();

  final Set<String> lost = new HashSet<>();

  /** Null unless the site has welcomed the latest ask. */
  public @Nullable MediaChecker media;

  /** Whether it has answered that ask with base layer, or the player could use none. */
  public boolean delivered;

  /** Whether that ask took the place of the connection that played at the same site. */
  public boolean rejoins;

  /** Whether its site has had no room for an ask on it. */
  public boolean wasRefused;

  /** When it last came a step nearer to the base layer that the player needs next. */
  public long progressAtUs;

  /** When it last sent a piece of that. */
  public long fedAtUs = LONG_AGO;

  /** When a standby last brought the news that it has lost this site. */
  long missedAtUs = LONG_AGO;

  /** Only for a showing, as is {@link #siteClock}. */
  public SiteMessage.@Nullable ShowingStart showing;

  public final ClockLead siteClock = new ClockLead();

  /** The playhead that it was last told without a bid, and when. */
  public Playhead told;

  public long toldAtUs;
  public LinkMeter.Burst burst;
  public long receivedBytes;
  public int badTiles;

  private final long[] bidSentAtUs = new long[REMEMBERED_BIDS];
  private int bids;
  private long cutOffSinceUs = NEVER;
  private boolean seated;
  private boolean askedToLeave;

  /** Whether its last beat showed that the player's bids no longer reach it. */
  private boolean deaf;

  SiteConnection(Dialer.Connection socket, String address, Hello hello, long nowUs) {
    this.socket = socket;
    this.address = address;
    this.hello = hello;
    told = hello.playhead();
    toldAtUs = nowUs;
    helloAtUs = nowUs;
    heardAtUs = nowUs;
    burst = new LinkMeter.Burst(nowUs);
    progressAtUs = nowUs;
  }

  /** Forgets what came of the last ask. */
  void askedAgain(Hello latest, long nowUs) {
    hello = latest;
    told = latest.playhead();
    toldAtUs = nowUs;
    helloAtUs = nowUs;
    progressAtUs = nowUs;
    delivered = false;
    badTiles = 0;
    cutOffSinceUs = NEVER;
    seated = false;
    askedToLeave = false;
    deaf = false;
  }

  /** A site that does not hear will soon stop sending base layer, so it counts as silent. */
  public void heard(SiteMessage message, long nowUs) {
    if (message instanceof Beat beat) {
      deaf =
          beat.echo() > 0
              && beat.echo() < bids
              && !isStrained()
              && beat.siteUs() - beat.echoAtUs() >= UNHEARD_US
              && (!isRecent(beat.echo() + 1)
                  || nowUs - bidSentAtUs[(beat.echo() + 1) % REMEMBERED_BIDS]
                      >= Bidding.MAX_GAP_US);
    }
    heardAtUs = deaf && state == State.ASKED ? heardAtUs : nowUs;
  }

  /** Whether the site has been asked for base layer, or will be when the dial reaches it. */
  public boolean asks() {
    return state == State.ASKED || (state == State.DIALING && !hello.can(Ability.STANDBY));
  }

  /** Whether it is known that not even TCP has connected yet. */
  public boolean isUnreached() {
    return state == State.DIALING && socket.isUnreached();
  }

  /** Whether it was dialed only to be at hand, and displaces nobody. */
  public boolean isSpare() {
    return hello.counter() == 0;
  }

  /** Whether the player came here because another site asked it to. */
  public boolean isInvited() {
    return hello.can(Ability.INVITED);
  }

  /** When it counts as silent, unless it speaks again. */
  public long silentFromUs() {
    return heardAtUs + (long) (SILENT_BEATS * pace.beatMs() * 1_000);
  }

  /** Whether it has lately been short of CPU, and so may be late with its neighbors too. */
  public boolean isStrained() {
    return pace.beatMs() > Pace.USUAL.beatMs();
  }

  /**
   * Whether this standby would hear from that site if it were well, and does not. One that is
   * neither its neighbor nor its refuge never does, which says nothing.
   */
  public boolean hasLost(SiteConnection other) {
    // Once it has been asked it says no more, so its word holds only for the present silence.
    return (state == State.STANDBY || (helloAtUs > other.heardAtUs && !hears.isEmpty()))
        && !hears.contains(other.site)
        && (lost.contains(other.site) || other.hasNeighbor(address) || other.hasRefuge(address));
  }

  public boolean vouchesFor(SiteConnection other) {
    return state == State.STANDBY && hears.contains(other.site);
  }

  public boolean hasNeighbor(String other) {
    return neighbors.stream().anyMatch(it -> it.address().equals(other));
  }

  private boolean hasRefuge(String other) {
    return refuges.stream().anyMatch(it -> it.address().equals(other));
  }

  public int nextBid(long nowUs) {
    bids++;
    bidSentAtUs[bids % REMEMBERED_BIDS] = nowUs;
    return bids;
  }

  /** Returns the round trip that the beat shows, if it echoes a recent bid. */
  public OptionalLong beat(Beat beat, long nowUs) {
    burst = new LinkMeter.Burst(nowUs);
    cutOffSinceUs = beat.standing() == Standing.CUT_OFF ? Math.min(cutOffSinceUs, nowUs) : NEVER;
    seated = beat.standing() == Standing.SEATED;
    askedToLeave = beat.leave();
    if (!isRecent(beat.echo())) {
      return OptionalLong.empty();
    }
    long heldUs = beat.siteUs() - beat.echoAtUs();
    return OptionalLong.of(nowUs - bidSentAtUs[beat.echo() % REMEMBERED_BIDS] - heldUs);
  }

  /** When the bid that a beat echoes was sent, if that is remembered. Number 0 is the hello. */
  public OptionalLong sentAtUs(int bid) {
    if (bid == 0) {
      return OptionalLong.of(helloAtUs);
    }
    return isRecent(bid)
        ? OptionalLong.of(bidSentAtUs[bid % REMEMBERED_BIDS])
        : OptionalLong.empty();
  }

  private boolean isRecent(int bid) {
    return bid >= Math.max(1, bids - REMEMBERED_BIDS + 1) && bid <= bids;
  }

  public long cutOffForUs(long nowUs) {
    return cutOffSinceUs == NEVER ? 0 : nowUs - cutOffSinceUs;
  }

  public boolean isSeated() {
    return seated;
  }

  public boolean askedToLeave() {
    return askedToLeave;
  }
}
