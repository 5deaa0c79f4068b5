package com.lumendome.player.report;

import com.lumendome.media.Digest;
import com.lumendome.player.Dialer;
import com.lumendome.player.connection.Connections;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the site through which the trace is saved. That is the playing one, until it says that it
 * cannot save and goes on so for a while. Then the other sites get a turn, each on a standby, which
 * takes no place and so disturbs nobody. {@link EarlierCameras} have only those. See
 * journal/every-trace-saved.md.
 */
public final class UploadRoute {
  /** A site tries each of three stores for a second. */
  private static final long PATIENCE_US = 3_000_000;

  /** Of those that the player has no connection to. */
  private static final int MOST_DIALS = 4;

  /**
   * The least time between two rounds of dials, which doubles with each. If the stores are down,
   * all players search at once.
   */
  private static final long FIRST_REST_US = 30_000_000;

  private static final long PING_US = 2_000_000;

  private final TraceUploader uploader;
  private final Connections.Opener opener;
  private final LongFunction<Stream<String>> sites;
  private final IntSupplier camera;
  private final ArrayDeque<String> untried = new ArrayDeque<>();

  /** Null while it is the playing site's turn. */
  private @Nullable String site;

  /** Only to a site that the player has no other connection to. */
  private Dialer.@Nullable Connection own;

  private boolean ownIsReady;
  private long pingAtUs;
  private long leaveAtUs = Long.MAX_VALUE;
  private long dialFromUs = Long.MIN_VALUE;
  private long restUs = FIRST_REST_US;
  private int rounds;
  private boolean deferred;
  private boolean last;

  /** Takes the sites that the player knows at a time, the best first, and whose chunks it saves. */
  public UploadRoute(
      TraceUploader uploader,
      Connections.Opener opener,
      LongFunction<Stream<String>> sites,
      IntSupplier camera) {
    this.camera = camera;
    this.uploader = uploader;
    this.opener = opener;
    this.sites = sites;
  }

  /** For a camera that the player has no connection for. Each site gets one turn. */
  void lastRound(long nowUs) {
    last = true;
    tryAcross(sites.apply(nowUs));
    tick(null, List.of(), nowUs);
  }

  boolean isInLastRound() {
    return last && (own != null || !untried.isEmpty());
  }

  /** Whether the site whose turn it is has answered, and has put no chunk off. */
  boolean isSaving() {
    return ownIsReady && !deferred;
  }

  public void tick(@Nullable SiteConnection playing, List<SiteConnection> open, long nowUs) {
    if (uploader.pending(camera.getAsInt()) == 0 && last) {
      close();
    }
    Dialer.Connection way = way(playing, open);
    if (site == null && way == null && !last) {
      leaveAtUs = Long.MAX_VALUE; // The search for a site to play at comes first.
      return;
    }
    if (way == null || (nowUs >= leaveAtUs && (deferred || site != null))) {
      next(playing, open, nowUs);
      way = way(playing, open);
    }
    leaveAtUs =
        uploader.pending(camera.getAsInt()) == 0
            ? Long.MAX_VALUE
            : Math.min(leaveAtUs, nowUs + PATIENCE_US);
    if (way != null && (own == null || ownIsReady)) {
      uploader.send(way, camera.getAsInt(), nowUs);
    }
    if (own != null && ownIsReady && nowUs >= pingAtUs) {
      pingAtUs = nowUs + PING_US;
      own.send(new ViewerMessage.Ask());
    }
  }

  /** Takes what any connection brings. Returns the chunk that is now known to be saved, if any. */
  public Optional<Digest> receive(Dialer.Connection from, SiteMessage message, long nowUs) {
    if (message instanceof SiteMessage.Ready && from.equals(own) && !ownIsReady) {
      ownIsReady = true;
      pingAtUs = nowUs + PING_US;
    }
    if (message instanceof SiteMessage.Receipt receipt) {
      deferred = receipt.outcome() == SiteMessage.Outcome.RETRY;
      if (uploader.receipt(receipt, nowUs)) {
        leaveAtUs = Long.MAX_VALUE;
        if (!last) {
          untried.clear();
        }
        return Optional.of(receipt.chunk());
      }
    }
    return Optional.empty();
  }

  public boolean owns(Dialer.Connection connection) {
    return connection.equals(own);
  }

  /** Returns whether the connection was its own. */
  public boolean closed(Dialer.Connection ended) {
    boolean wasOwn = ended.equals(own);
    if (wasOwn) {
      hangUp();
    }
    return wasOwn;
  }

  public void close() {
    untried.clear();
    site = null;
    hangUp();
  }

  /** A site keeps one standby for a viewer, so the own one gives way to the player's. */
  private Dialer.@Nullable Connection way(
      @Nullable SiteConnection playing, List<SiteConnection> open) {
    if (site == null && playing != null) {
      return playing.socket;
    }
    if (site == null) {
      // A site at which the player waits in line takes its trace all the same.
      return open.stream()
          .filter(it -> it.state == SiteConnection.State.STANDBY && it.wasRefused)
          .map(it -> it.socket)
          .findFirst()
          .orElse(null);
    }
    for (SiteConnection connection : open) {
      if (connection.address.equals(site) && connection.state != SiteConnection.State.DIALING) {
        hangUp();
        return connection.socket;
      }
    }
    return own;
  }

  private void next(@Nullable SiteConnection playing, List<SiteConnection> open, long nowUs) {
    hangUp();
    if (site == null && playing != null) {
      open.stream().filter(it -> !it.equals(playing)).forEach(it -> untried.add(it.address));
      if (nowUs >= dialFromUs) {
        dialFromUs = nowUs + restUs;
        restUs *= 2;
        tryAcross(sites.apply(nowUs).filter(address -> !isOpenTo(address, open)));
      }
    }
    site = untried.poll();
    if (site != null && !isOpenTo(site, open)) {
      Hello hello = opener.hello(0, Hello.Need.NEWCOMER, nowUs);
      own =
          opener.dial(
              site,
              camera.getAsInt(),
              hello.with(Set.of(Ability.STANDBY, Ability.HEDGE, Ability.UPLOAD)));
    }
    leaveAtUs = Long.MAX_VALUE;
    deferred = false;
    uploader.resendAll();
  }

  /**
   * The nearest sites may share what keeps the playing one from the stores, and the last may have
   * failed. So a round spreads over the whole list, and each begins one further on.
   */
  private void tryAcross(Stream<String> bestFirst) {
    List<String> all = new ArrayList<>();
    bestFirst.distinct().forEach(all::add);
    int dials = Math.min(MOST_DIALS, all.size());
    for (int dial = 0; dial < dials; dial++) {
      int place = dial * (all.size() - 1) / Math.max(1, dials - 1);
      untried.add(all.get((place + (all.size() > dials ? rounds : 0)) % all.size()));
    }
    rounds++;
  }

  private static boolean isOpenTo(String address, List<SiteConnection> open) {
    return open.stream().anyMatch(it -> it.address.equals(address));
  }

  private void hangUp() {
    if (own != null) {
      own.close();
    }
    own = null;
    ownIsReady = false;
  }
}
