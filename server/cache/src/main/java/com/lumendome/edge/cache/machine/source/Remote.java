package com.lumendome.edge.cache.machine.source;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Answer.Failed;
import com.lumendome.edge.cache.machine.port.Answer.Reason;
import com.lumendome.edge.cache.machine.port.CachePorts;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.PartHealth;
import com.lumendome.edge.cache.machine.port.SegmentKey;
import com.lumendome.edge.cache.machine.port.Wanted;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.SplittableRandom;

/** A store, an origin or another site, and whether it works. */
public final class Remote {
  public enum Kind {
    STORE,
    ORIGIN,
    SITE
  }

  private static final long PROBE_EVERY_MS = 1_000;

  /** A store that throttles one request in ten is still the best source for the other nine. */
  private static final int MOST_REFUSALS_IN_A_ROW = 3;

  /** Whether it is far slower with one layer than other sources are. */
  private static final class Lag {
    volatile boolean outrun;
    long keptUpAtMs;
  }

  public final String name;
  public final Kind kind;
  public final SourceDelay delay = new SourceDelay();

  public final PartHealth health;

  /** Of a site that has kept fetches waiting until they left it. */
  public final RefusalBackoff lateness = new RefusalBackoff();

  /** That its fetches take now. */
  public int connections;

  /** That it has been asked for, and has not sent yet. */
  public long flyingBytes;

  /** The same with what this site relays, which its window does not count. */
  public long owedBytes;

  /** The part of {@link #flyingBytes} which is sharp tiles. */
  public long flyingSharpBytes;

  /** How often those two were set to 0 with requests under way. */
  public int writeOffs;

  private final CacheTime time;
  private final Counter fetches;
  private final Counter bytes;
  private final Counter failures;

  // The meters' thread reads these three.
  private volatile boolean failing;
  private volatile boolean unreachable;
  private final Lag baseLag = new Lag();

  private final Lag sharpLag = new Lag();

  /** Whether its last failure was no answer at all. Any site would have got the same refusal. */
  private boolean unanswered;

  private int refusals;
  // A site that has no room for lone viewers may well have some for a crowd.
  private final RefusalBackoff forLoneBase = new RefusalBackoff();
  private final RefusalBackoff forLoneTiles = new RefusalBackoff();
  private final RefusalBackoff forCrowdsBase = new RefusalBackoff();
  private final RefusalBackoff forCrowdsTiles = new RefusalBackoff();
  private long heardAtMs;

  private long pongAtMs;
  private long probedAtMs;
  private long fullAtMs;

  Remote(String name, Kind kind, CachePorts ports, CacheTime time) {
    this.name = name;
    this.kind = kind;
    this.time = time;
    health = new PartHealth("the source " + name, ports.health(), time);
    MeterRegistry meters = ports.meters();
    // A series for each pair of sites would grow with the square of the fleet.
    String label = kind == Kind.SITE ? "other sites" : name;
    fetches = meters.counter("lumen.cache.fetches", "source", label);
    bytes = meters.counter("lumen.cache.fetched.bytes", "source", label);
    failures = meters.counter("lumen.cache.fetch.failures", "source", label);
    if (kind != Kind.SITE) {
      Gauge.builder("lumen.cache.source.down", () -> isDown() ? 1 : 0)
          .tag("source", name)
          .register(meters);
    }
  }

  /** By rendezvous hashing, so that a source which is added takes only its share of the keys. */
  double rank(long key) {
    return draw(key, name);
  }

  /** From 0 to 1, and the same on every node. */
  static double draw(long key, String node) {
    return new SplittableRandom(new SplittableRandom(key).nextLong() + node.hashCode())
        .nextDouble();
  }

  public boolean isSite() {
    return kind == Kind.SITE;
  }

  /** Whether fetches pass it over. */
  public boolean isDown() {
    return failing || unreachable || baseLag.outrun;
  }

  /** The same for fetches of one layer. */
  public boolean isDownFor(boolean sharp) {
    return isDown() || lag(sharp).outrun;
  }

  private Lag lag(boolean sharp) {
    return sharp ? sharpLag : baseLag;
  }

  /** Of a site's refusals of such fetches. */
  public RefusalBackoff refusals(boolean forCrowd, boolean sharp) {
    if (!forCrowd) {
      return sharp ? forLoneTiles : forLoneBase;
    }
    return sharp ? forCrowdsTiles : forCrowdsBase;
  }

  /** Whether it has answered neither a fetch nor a ping. */
  public boolean isSilentSince(long atMs) {
    return Math.max(heardAtMs, pongAtMs) < atMs;
  }

  /** Whether its failures last, and may lie in this site's way to it. */
  boolean isOutOfReach() {
    return unanswered && health.isFailing();
  }

  /** Whether it has turned a fetch away for lack of room since then. */
  boolean wasFullSince(long atMs) {
    return fullAtMs >= atMs;
  }

  private boolean hasServedSince(long atMs) {
    return heardAtMs >= atMs;
  }

  public void answered(Wanted wanted, Answer answer, long askedAtMs) {
    if (!(answer instanceof Failed failed)) {
      served(answer.bytes());
      health.worked();
    } else if (failed.reason() == Reason.MISSING
        || failed.reason() == Reason.CROWDED_OUT
        || (failed.reason() == Reason.REFUSED && isSite())) {
      served(0);
      fullAtMs = failed.reason() == Reason.CROWDED_OUT ? time.nowMs() : fullAtMs;

    } else if (failed.reason() == Reason.UNREACHABLE && isSite()) {
      // It may only be waiting for the same origins. Its ping says whether it is failing itself.
      letDown(askedAtMs);
    } else {
      unanswered = failed.reason() == Reason.UNREACHABLE;
      health.failed(SegmentKey.of(wanted).brief() + ": " + failed.cause());
      if (failed.reason() != Reason.REFUSED || ++refusals >= MOST_REFUSALS_IN_A_ROW) {
        letDown(askedAtMs);
      } else {
        failures.increment();
      }
    }
  }

  /** It has kept a fetch waiting, and has answered nothing else. */
  public void fellSilent() {
    if (isSite()) { // Its fetches go elsewhere, and what it has lost must not hold the window shut
      // once it is back.
      flyingBytes = 0;
      flyingSharpBytes = 0;
      writeOffs++;
    }
    countFailure();
    unreachable = true;
  }

  /**
   * Another source has brought the same file much faster, so the slowness is this one's own, unless
   * it has kept up with other files meanwhile.
   */
  public void wasOutrun(boolean sharp, long askedAtMs) {
    countFailure();
    lag(sharp).outrun |= lag(sharp).keptUpAtMs < askedAtMs;
  }

  /** Sharp tiles that come promptly speak for base layers too. */
  public void keptUp(boolean sharp) {
    for (Lag lag : List.of(baseLag, lag(sharp))) {
      lag.keptUpAtMs = time.nowMs();
      lag.outrun = false;
    }
  }

  /** The first probe comes a period after it goes down. */
  private void countFailure() {
    failures.increment();
    probedAtMs = isDown() ? probedAtMs : time.nowMs();
  }

  /** A source that has served something else meanwhile is only slow, or has one bad file. */
  private void letDown(long askedAtMs) {
    countFailure();
    failing |= !hasServedSince(askedAtMs);
  }

  /** A source whose disk hangs still answers pings, so one mends only what a lost one broke. */
  void ponged() {
    pongAtMs = time.nowMs();
    if (unreachable) {
      unreachable = false;
      failing = false;
      baseLag.outrun = false;
      health.clear();
    }
  }

  /** A site that is down is a failing part of this one only if it {@code isMissed}. */
  void unreachable(String cause, boolean isMissed) {
    unreachable = true;
    if (!isSite() || isMissed) {
      unanswered = true;
      health.silent(cause);
    }
  }

  /** Whether to send it a copy of a fetch, to learn if it is back. */
  public boolean takeProbe() {
    boolean due = time.nowMs() - probedAtMs >= PROBE_EVERY_MS;
    if (due) {
      probedAtMs = time.nowMs();
    }
    return due;
  }

  private void served(long byteCount) {
    if (isDown()) {
      failing = false;
      unreachable = false;
    }
    refusals = 0;
    heardAtMs = time.nowMs();
    fetches.increment();
    bytes.increment((double) byteCount);
  }
}
