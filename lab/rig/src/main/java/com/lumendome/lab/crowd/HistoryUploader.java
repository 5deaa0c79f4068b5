package com.lumendome.lab.crowd;

import com.lumendome.config.ClusterFile;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.viewer.Sockets;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.TraceChunk;
import com.lumendome.player.Dialer;
import com.lumendome.player.Player;
import com.lumendome.player.PlayerConfig;
import com.lumendome.player.PlayerException;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.Randomness;
import com.lumendome.player.predict.CalibratedPredictor;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.transport.MachineLoop;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the traces of a scenario's earlier viewers as they would have: each through a player, a
 * site and two trace stores. The players stand paused at the end of the show, so that the site's
 * cache stays cold.
 */
public final class HistoryUploader {
  private static final int MAX_AT_ONCE = 32;
  private static final int CHUNKS_IN_HAND = 16;
  private static final long TICK_MS = 10;
  private static final long PATIENCE_US = 30_000_000;

  private record Earlier(String name, PlayerConfig config, int segments, TraceSource trace) {}

  private final SiteDialer dialer;
  private final EventLoop loop;
  private final int atOnce;
  private final Queue<Earlier> waiting = new ArrayDeque<>();
  private final List<Uploader> uploading = new ArrayList<>();
  private final CompletableFuture<@Nullable Void> done = new CompletableFuture<>();

  private HistoryUploader(SiteDialer dialer, EventLoop loop, int atOnce) {
    this.dialer = dialer;
    this.loop = loop;
    this.atOnce = atOnce;
  }

  /** Returns once every chunk is saved. Doing it twice saves nothing twice. */
  public static void upload(Scenario scenario, ClusterFile cluster) throws IOException {
    Map.Entry<String, Long> busiest =
        scenario.viewers().stream()
            .collect(Collectors.groupingBy(Scenario.Viewer::site, Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    try (Storefront store = new Storefront(cluster)) {
      // Never more than the site's own viewers, or they would show as its peak.
      int atOnce = (int) Math.min(MAX_AT_ONCE, busiest.getValue());
      HistoryUploader history = new HistoryUploader(new SiteDialer(cluster), loops.next(), atOnce);
      for (Scenario.Show show : scenario.shows()) {
        if (!show.history().isEmpty()) {
          history.add(show, busiest.getKey(), store);
        }
      }
      history.loop.scheduleWithFixedDelay(history::tick, 0, TICK_MS, TimeUnit.MILLISECONDS);
      history.done.join();
    } catch (CompletionException e) {
      throw new IOException(Objects.requireNonNull(e.getCause()).getMessage(), e);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
  }

  private void add(Scenario.Show show, String site, Storefront store) throws IOException {
    List<String> names =
        IntStream.range(0, show.history().size())
            .mapToObj(i -> Scenario.HISTORY_PREFIX + (waiting.size() + i))
            .toList();
    Storefront.Tickets tickets = store.tickets(show.id(), names);
    List<String> sites = List.of(dialer.addressOf(site));
    for (int i = 0; i < names.size(); i++) {
      String ticket = tickets.of(names.get(i));
      PlayerConfig config =
          new PlayerConfig(ticket, tickets.show(), sites, Grid.BASE_LEVEL, false, false);
      waiting.add(new Earlier(names.get(i), config, show.seconds(), show.history().get(i)));
    }
  }

  private void tick() {
    try {
      while (uploading.size() < atOnce && !waiting.isEmpty()) {
        uploading.add(new Uploader(waiting.remove()));
      }
      uploading.removeIf(uploader -> !uploader.tick(MachineLoop.nowUs()));
      if (uploading.isEmpty() && waiting.isEmpty()) {
        done.complete(null);
      }
    } catch (RuntimeException e) {
      done.completeExceptionally(e);
    }
  }

  /** One earlier viewer's player. */
  private final class Uploader implements PlayerListener, Dialer {
    private final String name;
    private final Player player;
    private final Queue<TraceChunk> chunks = new ArrayDeque<>();
    private long savedAtUs = MachineLoop.nowUs();

    Uploader(Earlier viewer) {
      name = viewer.name();
      long lastSegmentUs = (viewer.segments() - 1) * Grid.SEGMENT_US;
      player =
          new Player(
              viewer.config(),
              new CalibratedPredictor(),
              this,
              this,
              Randomness.of(new SplittableRandom()),
              lastSegmentUs,
              savedAtUs);
      viewer.trace().load().samples().stream()
          .gather(Gatherers.windowFixed(TraceChunk.MAX_SAMPLES))
          .forEach(samples -> chunks.add(new TraceChunk(0, chunks.size(), samples)));
      player.pause(savedAtUs);
    }

    /** Returns false once all is saved. */
    boolean tick(long nowUs) {
      while (player.uploadsPending() < CHUNKS_IN_HAND && !chunks.isEmpty()) {
        player.upload(chunks.remove());
      }
      player.tick(nowUs);
      if (player.stats().lostChunks() > 0 || nowUs - savedAtUs > PATIENCE_US) {
        throw new IllegalStateException("the trace of " + name + " was not saved");
      }
      if (player.uploadsPending() == 0) {
        player.close();
      }
      return player.uploadsPending() > 0;
    }

    @Override
    public Connection dial(String address, String ticket, Hello hello) {
      Delivery delivery = new Delivery(player);
      delivery.socket =
          dialer.dial(
              loop, null, address, ticket, hello, KnownTiles.NONE, delivery, MachineLoop::nowUs);
      return delivery.socket;
    }

    @Override
    public void saved(Digest chunk, long nowUs) {
      savedAtUs = nowUs;
    }

    @Override
    public void failed(PlayerException error) {
      done.completeExceptionally(error);
    }
  }

  private static final class Delivery implements Sockets.Receiver {
    private final Player player;
    Dialer.@Nullable Connection socket;

    Delivery(Player player) {
      this.player = player;
    }

    @Override
    public void received(SiteMessage message, long nowUs) {
      player.receive(Objects.requireNonNull(socket), message, nowUs);
    }

    @Override
    public void closed(long nowUs) {
      player.closed(Objects.requireNonNull(socket), nowUs);
    }
  }
}
