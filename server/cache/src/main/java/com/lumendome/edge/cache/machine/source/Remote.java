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
import java.util.SplittableRandom;

/** A store, an origin or a neighbor, and whether it works. */
public final class Remote {
  public enum Kind {
    STORE,
    ORIGIN,
    NEIGHBOR
  }

  private static final long PROBE_EVERY_MS = 1_000;

  /** A store that throttles one request in ten is still the best source for the other nine. */
  private static final int MOST_REFUSALS_IN_A_ROW = 3;

  public final String name;
  public final Kind kind;
  public final SourceDelay delay = new SourceDelay();
  public final SlowStoreWatch slowForSharp = new SlowStoreWatch();
  public final PartHealth health;

  /** That its fetches take now. */
  public int connections;

  /** That it has been asked for, and has not sent yet. */
  public long flyingBytes;

  /** The part of that which is sharp tiles. */
  public long flyingSharpBytes;

  private final CacheTime time;
  private final Counter fetches;
  private final Counter bytes;
  private final Counter failures;

  // The meters' thread reads these three.
  private volatile boolean failing;
  private volatile boolean unreachable;
  private volatile boolean outrun;

  private int refusals;
  private long heardAtMs;
  private long keptUpAtMs;
  private long pongAtMs;
  private long probedAtMs;

  Remote(String name, Kind kind, CachePorts ports, CacheTime time) {
    this.name = name;
    this.kind = kind;
    this.time = time;
    health = new PartHealth("the source " + name, ports.health(), time);
    MeterRegistry meters = ports.meters();
    fetches = meters.counter("lumen.cache.fetches", "source", name);
    bytes = meters.counter("lumen.cache.fetched.bytes", "source", name);
    failures = meters.counter("lumen.cache.fetch.failures", "source", name);
    Gauge.builder("lumen.cache.source.down", () -> isDown() ? 1 : 0)
        .tag("source", name)
        .register(meters);
  }

  /** By rendezvous hashing, so that a source which is added takes only its share of the keys. */
  long rank(long key) {
    return new SplittableRandom(new SplittableRandom(key).nextLong() + name.hashCode()).nextLong();
  }

  public boolean isNeighbor() {
    return kind == Kind.NEIGHBOR;
  }

  /** Whether fetches pass it over. */
  public boolean isDown() {
    return failing || unreachable || outrun;
  }

  /** Whether it has answered neither a fetch nor a ping. */
  public boolean isSilentSince(long atMs) {
    return Math.max(heardAtMs, pongAtMs) < atMs;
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
        || (failed.reason() == Reason.REFUSED && isNeighbor())) {
      served(0);
    } else if (failed.reason() == Reason.UNREACHABLE && isNeighbor()) {
      // It may only be waiting for the same origins. Its ping says whether it is failing itself.
      letDown(askedAtMs);
    } else {
      health.failed(SegmentKey.of(wanted).brief() + ": " + failed.cause());
      if (failed.reason() != Reason.REFUSED || ++refusals >= MOST_REFUSALS_IN_A_ROW) {
        letDown(askedAtMs);
      } else {
        failures.increment();
      }
    }
  }

  /** It has kept a fetch waiting, and has answered nothing else. A neighbor was not pinged. */
  public void fellSilent() {
    countFailure();
    failing |= isNeighbor();
    unreachable |= !isNeighbor();
  }

  /**
   * Another source has brought the same file much faster, so the slowness is this one's own, unless
   * it has kept up with other files meanwhile.
   */
  public void wasOutrun(long askedAtMs) {
    countFailure();
    outrun |= keptUpAtMs < askedAtMs;
  }

  public void keptUp() {
    keptUpAtMs = time.nowMs();
    outrun = false;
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
      outrun = false;
      health.clear();
    }
  }

  void unreachable(String cause) {
    unreachable = true;
    health.silent(cause);
  }

  /** Whether to send it a copy of a fetch, to learn if it is back. */
  public boolean takeProbe() {
    boolean due = isDown() && time.nowMs() - probedAtMs >= PROBE_EVERY_MS;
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
