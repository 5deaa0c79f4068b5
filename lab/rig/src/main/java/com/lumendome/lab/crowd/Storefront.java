package com.lumendome.lab.crowd;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.sales.ShowingOffice;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.protocol.Hello;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Gets from the origins what viewers need before they join, with the operator's credential. */
final class Storefront implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** A player is sent base layers up to this far past where it stops. */
  private static final int BUFFER_SEGMENTS = Hello.MAX_BUFFER_SEGMENTS + 2;

  /** A show's id, and a ticket to it for each viewer. */
  record Tickets(Digest show, Map<String, String> byViewer) {
    String of(String viewer) {
      return Objects.requireNonNull(byViewer.get(viewer));
    }
  }

  private interface Call<T> {
    T to(String origin) throws IOException;
  }

  /**
   * Like any storefront it has a pool of connections, or each slow order would bring a handshake.
   */
  private final Semaphore counters = new Semaphore(16, true);

  private final List<Member> origins;
  private final OperatorClient client;

  /** Segments that are alike, in whatever show, are fetched and kept once. */
  private final Map<Digest, KnownTiles.OfSegment> byIndexDigest = new HashMap<>();

  Storefront(ClusterFile cluster) {
    origins = cluster.origins();
    client = new OperatorClient(cluster, TIMEOUT);
  }

  /** Tickets that say nothing of where their viewers are. */
  Tickets tickets(String title, List<String> viewers) throws IOException {
    return order(title, null, viewers, Map.of());
  }

  /** Takes a null showing for tickets to the show alone. Only routed viewers are given a place. */
  Tickets ticketsFor(List<Scenario.Viewer> audience, @Nullable String showing, boolean routed)
      throws IOException {
    Map<String, String> addresses =
        audience.stream()
            .collect(Collectors.toMap(Scenario.Viewer::id, it -> HomeAddresses.of(it.site())));
    return order(
        audience.getFirst().show(),
        showing,
        List.copyOf(addresses.keySet()),
        routed ? addresses : Map.of());
  }

  /** One order, by title, on a thread of its own. */
  CompletableFuture<String> sellTo(Scenario.Viewer viewer, boolean routed) {
    return CompletableFuture.supplyAsync(
        () -> {
          counters.acquireUninterruptibly();
          try {
            return ticketsFor(List.of(viewer), null, routed).of(viewer.id());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } finally {
            counters.release();
          }
        },
        Thread::startVirtualThread);
  }

  /**
   * Returns the showing's name. Every crowd asks for the same one. It is private, so that no site
   * fetches its show beforehand.
   */
  String schedule(Digest show, Instant start) throws IOException {
    String name = Long.toHexString(show.word0()) + "-" + start.toEpochMilli();
    ShowingOffice.Plan plan =
        new ShowingOffice.Plan(show.toString(), name, start, null, Showing.MAX_LOBBY_S);
    return ask(
            "a showing",
            origin -> client.post(origin, ShowingOffice.PRIVATE_PATH, plan, Showing.class))
        .name();
  }

  private Tickets order(
      String title, @Nullable String showing, List<String> viewers, Map<String, String> addresses)
      throws IOException {
    Map<String, String> tickets = new HashMap<>();
    String show = title;
    for (List<String> batch :
        viewers.stream().gather(Gatherers.windowFixed(TicketOffice.MAX_BATCH)).toList()) {
      TicketOffice.Order order =
          new TicketOffice.Order(
              show,
              List.copyOf(batch),
              null,
              null,
              showing,
              null,
              addresses.isEmpty() ? null : batch.stream().map(addresses::get).toList());
      TicketOffice.Issued issued =
          ask(
              "tickets to '" + title + "'",
              batch.getFirst().hashCode(),
              origin ->
                  client.post(origin, TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class));
      show = issued.show();
      for (int i = 0; i < batch.size(); i++) {
        tickets.put(batch.get(i), issued.tickets().get(i));
      }
    }
    return new Tickets(Digest.parse(show), tickets);
  }

  /** Each segment that the viewers may reach, as the origin's index has it. */
  KnownTiles tiles(Digest show, Scenario scenario, List<Scenario.Viewer> viewers)
      throws IOException {
    int segments = scenario.show(viewers.getFirst().show()).seconds();
    BitSet reached = new BitSet(segments);
    for (Scenario.Viewer viewer : viewers) {
      long endUs =
          viewer.startUs() + Math.max(0, scenario.leaveUs(viewer) - scenario.startAtUs(viewer));
      reached.set(
          (int) (viewer.startUs() / Grid.SEGMENT_US),
          (int) Math.min(segments, endUs / Grid.SEGMENT_US + 1 + BUFFER_SEGMENTS));
    }
    ByteBuffer catalog = file(show, "catalog");
    KnownTiles.@Nullable OfSegment[] known = new KnownTiles.OfSegment[segments];
    for (int segment : reached.stream().toArray()) {
      Digest digest = Digest.read(catalog.position(segment * Digest.BYTES));
      if (!byIndexDigest.containsKey(digest)) {
        SegmentIndex index = SegmentIndex.decode(file(show, segment + "/index"));
        byIndexDigest.put(digest, new KnownTiles.OfSegment(index));
      }
      known[segment] = byIndexDigest.get(digest);
    }
    return new KnownTiles(known);
  }

  private ByteBuffer file(Digest show, String name) throws IOException {
    String path = OriginServer.SHOWS_PATH + "/" + show + "/" + name;
    return ByteBuffer.wrap(ask(path, origin -> client.call(origin, "GET", path, new byte[0])));
  }

  private <T> T ask(String what, Call<T> call) throws IOException {
    return ask(what, 0, call);
  }

  /** Begins at the origin that {@code turn} picks, so that a rush of orders is spread over all. */
  private <T> T ask(String what, int turn, Call<T> call) throws IOException {
    List<String> causes = new ArrayList<>();
    boolean unknown = false;
    for (int i = 0; i < origins.size(); i++) {
      try {
        return call.to(origins.get(Math.floorMod(turn + i, origins.size())).id());
      } catch (IOException | HttpError e) {
        unknown |= e instanceof HttpError refusal && refusal.status() == 404;
        causes.add(String.valueOf(e.getMessage()));
      }
    }
    String cause = "cannot get " + what + ": " + String.join("; ", causes);
    if (unknown) {
      throw new BadInputException(cause);
    }
    throw new IOException(cause);
  }

  @Override
  public void close() {
    client.close();
  }
}
