package com.lumendome.lab.crowd;

import com.lumendome.lab.viewer.SimulatedViewer;
import com.lumendome.lab.viewer.Sockets;
import com.lumendome.lab.viewer.Spectator;
import com.lumendome.lab.viewer.Stage;
import com.lumendome.lab.viewer.ViewerScript;
import com.lumendome.media.Digest;
import com.lumendome.player.Dialer;
import com.lumendome.player.PlayerException;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.IntSupplier;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * The part of a crowd that one event loop owns, with its sockets. Every millisecond it lets in the
 * viewers that join and advances those that are due.
 */
final class Section {
  private static final long CYCLE_US = 1_000;
  private static final int GONE = -1;

  /**
   * By {@link System#nanoTime}: when the thread last looked at its sockets, and the time before.
   */
  private static final ThreadLocal<long[]> LOOKED_NS = ThreadLocal.withInitial(() -> new long[2]);

  private final EventLoop loop;
  private final BiFunction<ViewerScript, Sockets, Spectator> casting;
  private final SiteDialer dialer;
  private final Map<String, InetSocketAddress> sources;
  private final Map<Digest, KnownTiles> known;
  private final LongSupplier clockUs;
  private final Queue<ViewerScript> toJoin;
  private final List<Member> present = new ArrayList<>();
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private final List<String> failures = new ArrayList<>();

  /** When each of those present is next due. A cycle reads only this, which stays in the cache. */
  private long[] wakeAtUs = new long[1];

  private Function<ViewerScript, CompletableFuture<ViewerScript>> boxOffice =
      CompletableFuture::completedFuture;
  private LongConsumer saleWaits = _ -> {};
  private int buying;
  private int gaveUp;
  private long rejected;
  private long messageBytes;
  private long lastCycleUs;
  private long longestCycleUs;
  private volatile int watching;

  /**
   * What became of a section.
   *
   * @param failures why each player that gave up did so
   */
  record Outcome(long messageBytes, long longestCycleUs, long rejected, List<String> failures) {}

  /**
   * Takes the roles in order of joining.
   *
   * @param sources the address of each viewer whose own link the network applies
   */
  Section(
      EventLoop loop,
      BiFunction<ViewerScript, Sockets, Spectator> casting,
      List<ViewerScript> roles,
      SiteDialer dialer,
      Map<String, InetSocketAddress> sources,
      Map<Digest, KnownTiles> known,
      LongSupplier clockUs) {
    this.loop = loop;
    this.casting = casting;
    this.toJoin = new ArrayDeque<>(roles);
    this.dialer = dialer;
    this.sources = sources;
    this.known = known;
    this.clockUs = clockUs;
  }

  /** Plays until every viewer has left. */
  CompletableFuture<Outcome> play() {
    Future<?> cycles =
        loop.scheduleWithFixedDelay(() -> guarded(this::cycle), 0, CYCLE_US, TimeUnit.MICROSECONDS);
    return outcome.whenComplete((_, _) -> cycles.cancel(false));
  }

  /** Viewers that have the real player. */
  static BiFunction<ViewerScript, Sockets, Spectator> live(Stage stage) {
    return (role, sockets) -> {
      SimulatedViewer viewer = SimulatedViewer.withNewViewing(stage, role, sockets);
      viewer.takeLulls();
      return viewer;
    };
  }

  static EventLoopGroup loops(int threads) {
    return new MultiThreadIoEventLoopGroup(
        threads, EpollIoHandler.newFactory(0, () -> Section::awaitCycle));
  }

  /**
   * The loop's way to wait. It sleeps through arriving packets and reads them once a cycle, since
   * to wake a thread costs the sender more than the packet does.
   */
  private static int awaitCycle(IntSupplier readySockets, boolean hasTasks) throws Exception {
    if (!hasTasks) {
      LockSupport.parkNanos(CYCLE_US * 1_000);
    }
    long[] lookedNs = LOOKED_NS.get();
    lookedNs[1] = lookedNs[0];
    lookedNs[0] = System.nanoTime();
    return readySockets.get();
  }

  /** The viewers that are present and have not given up. */
  int watching() {
    return watching;
  }

  /** Netty would only log what a viewer throws, and the run would be scored as if all was well. */
  private void guarded(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | Error e) {
      outcome.completeExceptionally(e);
    }
  }

  private void cycle() {
    long nowUs = clockUs.getAsLong();
    longestCycleUs = Math.max(longestCycleUs, nowUs - Math.max(0, lastCycleUs));
    lastCycleUs = nowUs;
    while (!toJoin.isEmpty() && toJoin.element().viewer().joinUs() <= nowUs) {
      buyAndJoin(toJoin.remove());
    }
    for (int place = present.size() - 1; place >= 0; place--) {
      if (wakeAtUs[place] <= nowUs && !present.get(place).advance(clockUs.getAsLong())) {
        leave(place);
      }
    }
    watching = present.size() - gaveUp;
    if (present.isEmpty() && toJoin.isEmpty() && buying == 0) {
      outcome.complete(new Outcome(messageBytes, longestCycleUs, rejected, List.copyOf(failures)));
    }
  }

  /**
   * Call it before {@link #play}. Each viewer then gets its ticket there as it joins.
   *
   * @param waitsUs hears, on this section's thread, how long each sale took
   */
  void buyAt(Function<ViewerScript, CompletableFuture<ViewerScript>> office, LongConsumer waitsUs) {
    saleWaits = waitsUs;
    boxOffice = office;
  }

  private void buyAndJoin(ViewerScript role) {
    CompletableFuture<ViewerScript> sale = boxOffice.apply(role);
    if (sale.isDone()) {
      join(sale.join());
      return;
    }
    buying++;
    var _ =
        sale.whenCompleteAsync(
            (_, _) -> {
              buying--;
              saleWaits.accept(clockUs.getAsLong() - role.viewer().joinUs());
              guarded(() -> join(sale.join()));
            },
            loop);
  }

  private void join(ViewerScript role) {
    if (present.size() == wakeAtUs.length) {
      wakeAtUs = Arrays.copyOf(wakeAtUs, 2 * wakeAtUs.length);
    }
    Member member = new Member(role);
    member.moveTo(present.size());
    present.add(member);
  }

  private void leave(int place) {
    present.get(place).place = GONE;
    Member last = present.removeLast();
    if (place < present.size()) {
      present.set(place, last);
      last.moveTo(place);
    }
  }

  /** One viewer and its sockets. */
  private final class Member implements Sockets {
    private final String name;
    private final KnownTiles tiles;
    private final Spectator viewer;
    private final List<CrowdSocket> sockets = new ArrayList<>(2);
    private boolean reading = true;
    private boolean failed;
    private int place = GONE;

    Member(ViewerScript role) {
      name = role.player();
      tiles = Objects.requireNonNull(known.get(role.show()));
      viewer = casting.apply(role, this);
    }

    void moveTo(int newPlace) {
      place = newPlace;
      wakeAtUs[place] = viewer.wakeAtUs();
    }

    /** Returns false once the viewer has left. */
    boolean advance(long nowUs) {
      viewer.advance(nowUs);
      changed(nowUs);
      PlayerException failure = viewer.failure();
      if (failure != null && !failed) {
        failed = true;
        gaveUp++;
        failures.add(name + ": " + failure.getMessage());
      }
      if (wakeAtUs[place] != Spectator.NEVER) {
        return true;
      }
      sockets.forEach(CrowdSocket::close);
      rejected += viewer.rejected();
      gaveUp -= failed ? 1 : 0;
      return false;
    }

    private void changed(long nowUs) {
      if (place == GONE) {
        return;
      }
      wakeAtUs[place] = viewer.wakeAtUs();
      if (reading == viewer.backlogged(nowUs)) {
        reading = !reading;
        sockets.forEach(socket -> socket.setReading(reading));
      }
    }

    @Override
    public boolean includeOwnLink() {
      return sources.containsKey(name);
    }

    @Override
    public long unreadUs() {
      return (System.nanoTime() - LOOKED_NS.get()[1]) / 1_000;
    }

    @Override
    public Dialer.Connection dial(String address, String ticket, Hello hello, Receiver receiver) {
      Receiver watched =
          new Receiver() {
            @Override
            public void received(SiteMessage message, long nowUs) {
              messageBytes += SiteCodec.size(message);
              guarded(() -> receiver.received(message, nowUs));
              changed(nowUs);
            }

            @Override
            public void closed(long nowUs) {
              guarded(() -> receiver.closed(nowUs));
              changed(nowUs);
            }
          };
      CrowdSocket socket =
          dialer.dial(loop, sources.get(name), address, ticket, hello, tiles, watched, clockUs);
      sockets.removeIf(old -> !old.isOpen());
      sockets.add(socket);
      return socket;
    }
  }
}
