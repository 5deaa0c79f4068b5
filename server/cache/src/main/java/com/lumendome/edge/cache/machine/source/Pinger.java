package com.lumendome.edge.cache.machine.source;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.CacheTime;
import com.lumendome.edge.cache.machine.port.SourcePort;
import com.lumendome.edge.cache.machine.port.Stripes;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.peers.ClusterPort;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/** The pings to one source, which measure it and keep connections to it open. */
public final class Pinger {
  private static final long IDLE_EVERY_MS = 1_000;

  /** Of an origin with a queue. Even an idle site must know its load, since players ask. */
  private static final long LOAD_EVERY_MS = 200;

  /** While a fetch waits. It is often enough to tell a dead source from a slow one in time. */
  private static final long BUSY_EVERY_MS = 75;

  /** Each site pings all others, and notices a dead one anyway once a fetch waits. */
  private static final long SITE_EVERY_MS = 12_000;

  /** While it has not answered, even if the last is still out: that one may have been lost. */
  private static final long SILENT_EVERY_MS = 500;

  /** Well within the time after which either end closes an idle connection. */
  private static final long WARM_EVERY_MS = 20_000;

  private static final int NEAR_CONNECTIONS = 4;

  /** What the first two viewers of a show ask for at once. A bucket bills for every ping. */
  private static final int FAR_STORE_CONNECTIONS = 16;

  /** For {@code Stripes}. A node's client opens no more. */
  private static final int FAR_ORIGIN_CONNECTIONS = 96;

  /** What all edges together keep open to one origin: half of what its port takes. */
  private static final int FLEET_CONNECTIONS = ClusterPort.MAX_CONNECTIONS / 2;

  /** The first ping pays for a handshake, and the second shows the round trip. */
  private static final int PONGS_TO_MEASURE = 2;

  private final Remote remote;
  private final SourcePort sources;
  private final CacheTime time;

  public final PathWidth width;
  private final BooleanSupplier cutOff;
  private final IntSupplier edges;
  private boolean probing;

  private int pongs;
  private int openConnections;
  private long sentAtMs;
  private long warmAtMs;
  private long awaitedAtMs;

  Pinger(
      Remote remote,
      SourcePort sources,
      CacheTime time,
      BooleanSupplier cutOff,
      IntSupplier edges) {
    this.edges = edges;
    this.cutOff = cutOff;
    this.remote = remote;
    this.sources = sources;
    this.time = time;
    width = new PathWidth(remote, sources, time);
  }

  /** That are open, and that no fetch takes. */
  public int idleConnections() {
    return openConnections - remote.connections;
  }

  void tick() {
    if (remote.kind == Remote.Kind.ORIGIN) {
      width.tick(idleConnections());
    }
    if (pongs >= PONGS_TO_MEASURE
        && time.nowMs() >= warmAtMs
        && (openConnections == 0
            || !remote.delay.wasQueuedSince(time.nowMs() - WARM_EVERY_MS / 4))) {
      warmAtMs = time.nowMs() + WARM_EVERY_MS;
      openConnections(connections());
    }
    if (pongs == 0 && time.nowMs() - sentAtMs >= SILENT_EVERY_MS) {
      probe();
    } else if (pongs > 0) {
      pingAfter(pongs < PONGS_TO_MEASURE ? 0 : idleGapMs());
    }
  }

  private long idleGapMs() {
    if (remote.isSite() && !remote.isDown()) {
      return SITE_EVERY_MS;
    }
    // A queue that is certain, and that others have made, needs no watching.
    boolean matters =
        !remote.delay.isQueued(time.nowMs()) || time.nowMs() - awaitedAtMs < IDLE_EVERY_MS;
    if (!remote.isSite() && matters && remote.delay.mayBeQueued(time.nowMs())) {
      return BUSY_EVERY_MS;
    }
    return remote.delay.load().hasQueue() && !remote.isSite() ? LOAD_EVERY_MS : IDLE_EVERY_MS;
  }

  public void fetchWaits() {
    awaitedAtMs = time.nowMs();
    pingAfter(BUSY_EVERY_MS);
  }

  private void pingAfter(long gapMs) {
    if (!probing && time.nowMs() - sentAtMs >= gapMs) {
      probe();
    }
  }

  private int connections() {
    if (remote.isSite()) {
      return 0;
    }

    if (remote.delay.roundTripMs() <= Remotes.NEAR_MS) {
      return NEAR_CONNECTIONS;
    }
    int most =
        Math.clamp(FLEET_CONNECTIONS / edges.getAsInt(), NEAR_CONNECTIONS, FAR_ORIGIN_CONNECTIONS);
    SourceLoad load = remote.delay.load();
    if (load.hasQueue()) {
      // Twice as many as fill its link in one round trip, since a fetch takes half.
      double fill =
          load.bytesPerSecond()
              * (double) remote.delay.roundTripMs()
              / 1e3
              / Stripes.FIRST_WINDOW_BYTES;
      return Math.clamp((long) (2 * fill), NEAR_CONNECTIONS, most);
    }
    return remote.kind == Remote.Kind.STORE ? FAR_STORE_CONNECTIONS : most;
  }

  /** Requests that are under way together each have a connection. */
  private void openConnections(int count) {
    for (int i = 0; i < count; i++) {
      sources.ping(
          remote.name,
          false,
          answer -> {
            if (answer instanceof Answer.Pong) {
              openConnections = Math.min(count, openConnections + 1);
            }
          });
    }
  }

  private void probe() {
    long askedAtMs = time.nowMs();
    probing = true;
    sentAtMs = askedAtMs;
    remote.delay.pingSent(askedAtMs);
    sources.ping(remote.name, true, answer -> ended(answer, askedAtMs));
  }

  private void ended(Answer answer, long askedAtMs) {
    if (askedAtMs == sentAtMs) {
      probing = false;
      remote.delay.pingEnded(answer instanceof Answer.Pong, askedAtMs, time.nowMs());
    }
    if (answer instanceof Answer.Pong(SourceLoad load)) {
      remote.delay.told(load, time.nowMs());
      remote.ponged();
      pongs = Math.min(pongs + 1, PONGS_TO_MEASURE);
    } else if (answer instanceof Answer.Failed failed && remote.isSilentSince(askedAtMs)) {
      remote.unreachable(failed.cause(), cutOff.getAsBoolean());
      pongs = 0;
      openConnections = 0;
      warmAtMs = 0;
    }
  }
}
