package com.lumendome.player.failover;

import com.lumendome.protocol.ConnectionCost;
import com.lumendome.protocol.SiteMessage.Slowness;
import java.util.List;
import java.util.function.Predicate;

/**
 * The one rule of failover: whom to ask for base layer next, and when. It is a pure function, which
 * other clients can check against {@code hedge-vectors.json}. See journal/hedging.md.
 */
public final class Hedge {
  /**
   * With more slack than this nobody else is needed: a standby could fail to answer, and a dial
   * after that would still be in time. A site that is short of CPU lets buffers fall this far.
   */
  public static final long HORIZON_US = 2_000_000;

  /** What a site may take beyond the round trips: a tick, and one trip to a far origin. */
  public static final long PATIENCE_US = 250_000;

  /** TCP, TLS 1.3 and the WebSocket request. */
  private static final int DIAL_ROUND_TRIPS = ConnectionCost.HANDSHAKE_ROUND_TRIPS + 1;

  /** A late player has read its site's last word late, asks late, and reads the answer late. */
  private static final int LATE_TURNS = 3;

  /** Where the player stands with a site. */
  public enum Stage {
    /** It has been asked, and has sent base layer. */
    FEEDING,
    /** It has been asked, and has sent none yet. */
    ASKED,
    /** It has been dialed with a hello that asks. */
    DIALED_TO_ASK,
    /** It has been dialed as a standby. */
    DIALED,
    /** It stands by, and has yet to show that it and the viewer's link still work. */
    PINGED,
    READY,
    /** It has no connection, and the budget allows a dial. */
    CLOSED
  }

  /**
   * One site.
   *
   * @param waitedUs since it last came a step nearer to delivering
   * @param poor it has no room, or has lately refused or failed
   * @param says why it says that it is slow
   */
  record Source(Stage stage, long waitedUs, boolean poor, Slowness says) {}

  /**
   * What the player knows.
   *
   * @param slackUs until the next missing base layer must begin to arrive
   * @param moving the player wants another site whatever its slack
   * @param fastLink the link seems to have room for a second copy of the base layer, and one copy
   *     is not known to be in time
   * @param lateUs how far behind the player's own thread runs, which each round trip waits for
   * @param sources the best first
   */
  record Outlook(
      long slackUs,
      boolean moving,
      boolean fastLink,
      long roundTripUs,
      long lateUs,
      List<Source> sources) {}

  enum Action {
    /** The base layer is on its way, or is not needed yet. */
    NOTHING,
    /** Somebody else is needed, and cannot or should not be tried yet. */
    WAIT,
    ASK,
    DIAL
  }

  /** What to do now. After an ask or a dial, the caller asks the rule again. */
  record Step(Action action, int source, boolean lastResort) {
    static final Step NOTHING = new Step(Action.NOTHING, -1, false);
    static final Step WAIT = new Step(Action.WAIT, -1, false);
  }

  private final Outlook outlook;

  private Hedge(Outlook outlook) {
    this.outlook = outlook;
  }

  static Step next(Outlook outlook) {
    return new Hedge(outlook).next();
  }

  /** How long a site at this stage is given. */
  public static long expectedUs(Stage stage, long roundTripUs, long lateUs) {
    long tripUs = roundTripUs + lateUs;
    return switch (stage) {
      case DIALED, DIALED_TO_ASK -> DIAL_ROUND_TRIPS * tripUs + PATIENCE_US;
      // The site has nothing to fetch, so a second round trip is enough.
      case PINGED -> Math.max(2 * tripUs, PATIENCE_US);
      default -> tripUs + PATIENCE_US;
    };
  }

  private Step next() {
    if (!outlook.moving && outlook.slackUs > HORIZON_US) {
      return Step.NOTHING;
    }
    boolean lastChance = outlook.slackUs <= lastChanceUs();
    long feeding = awaited(Stage.FEEDING);
    // If the site that feeds stopped now, there would be no time left to notice and ask another.
    if (feeding > 0
        && !(lastChance && outlook.fastLink && slowSites() == 0 && outlook.lateUs == 0)) {
      return Step.NOTHING;
    }
    long asked = feeding + awaited(Stage.ASKED) + awaited(Stage.DIALED_TO_ASK);
    long awaited = asked + awaited(Stage.DIALED) + awaited(Stage.PINGED);
    // Sites that send at once share the viewer's link.
    boolean mayAsk = asked < (lastChance ? 2 : 1);
    boolean mayDial =
        feeding == 0
            && !(isQueuedAtSources() && crowdedSites() >= 2)
            && awaited < mostAwaited(lastChance);
    boolean anyWillDo =
        awaited == 0 || outlook.slackUs - LATE_TURNS * outlook.lateUs <= lastChanceUs();
    for (boolean poor : new boolean[] {false, true}) {
      int ready = first(it -> it.stage == Stage.READY && it.poor == poor && mightHelp(it));
      int closed = first(it -> it.stage == Stage.CLOSED && it.poor == poor);
      if (ready >= 0 && mayAsk && (!poor || anyWillDo)) {
        return new Step(Action.ASK, ready, poor || lastChance);
      }
      if (closed >= 0 && mayDial) {
        return new Step(Action.DIAL, closed, poor || lastChance);
      }
    }
    return Step.WAIT;
  }

  /** How many sites may be awaited once another has been dialed. */
  private int mostAwaited(boolean lastChance) {
    long shortOfCpu = count(it -> it.says == Slowness.SHORT_OF_CPU);
    // What holds two sites up would most likely hold up a third, though it may have a fuller cache.
    if (slowSites() - crowdedSites() >= 2) {
      return shortOfCpu >= 2 ? 0 : 1;
    }
    // Many handshakes are no cure for a want of CPU at either end, but a second one may be.
    return !lastChance ? 1 : outlook.lateUs > 0 || shortOfCpu > 0 ? 2 : Integer.MAX_VALUE;
  }

  /**
   * The slack that it takes to ask a standby, and for TCP to open its window and to repair a loss.
   */
  private long lastAskUs() {
    return expectedUs(Stage.ASKED, outlook.roundTripUs, 0) + 2 * PATIENCE_US;
  }

  /** The same for a site that must be dialed first. */
  private long lastChanceUs() {
    return expectedUs(Stage.DIALED, outlook.roundTripUs, 0) + lastAskUs();
  }

  private long slowSites() {
    return count(it -> it.says != Slowness.NONE);
  }

  /** How many sites at this stage are still within their time. */
  private long awaited(Stage stage) {
    long expectedUs = expectedUs(stage, outlook.roundTripUs, outlook.lateUs);
    return count(it -> it.stage == stage && it.waitedUs < expectedUs && hasSource(it));
  }

  /**
   * A site that has neither room nor CPU is no better than one that is only slow. Its refusals to
   * that one's whole audience would take the CPU that its own viewers wait for.
   */
  private boolean mightHelp(Source other) {
    boolean fedSlowly =
        !outlook.moving
            && count(it -> it.stage == Stage.FEEDING && it.says == Slowness.SHORT_OF_CPU) > 0;
    return hasSource(other)
        && !(isCrowded(other) && isQueuedAtSources())
        && !(fedSlowly && other.poor && other.says == Slowness.SHORT_OF_CPU);
  }

  /**
   * Sites share their sources, so a second fetch would only lengthen the first one's queue. But a
   * site whose requests are lost says the same, so it is not believed while one more ask could just
   * prevent a stall.
   */
  private boolean isQueuedAtSources() {
    boolean lastAsk = outlook.slackUs > 0 && outlook.slackUs <= lastAskUs();
    return !lastAsk
        && count(it -> isCrowded(it) && (it.stage == Stage.FEEDING || it.stage == Stage.ASKED)) > 0;
  }

  private long crowdedSites() {
    return count(Hedge::isCrowded);
  }

  private static boolean isCrowded(Source source) {
    return source.says == Slowness.SOURCES_CROWDED;
  }

  private static boolean hasSource(Source source) {
    return source.says != Slowness.NO_SOURCE;
  }

  private long count(Predicate<Source> test) {
    return outlook.sources.stream().filter(test).count();
  }

  private int first(Predicate<Source> test) {
    for (int i = 0; i < outlook.sources.size(); i++) {
      if (test.test(outlook.sources.get(i))) {
        return i;
      }
    }
    return -1;
  }
}
