package com.lumendome.lab.fuzz;

import static com.lumendome.lab.fuzz.ViewerTargets.CHUNK;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.site.neighbors.NeighborWatch;
import com.lumendome.edge.site.neighbors.SiblingLoads;
import com.lumendome.edge.site.neighbors.SiteReport;
import com.lumendome.machine.Peers;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.seats.ClaimExchange;
import com.lumendome.seats.Forwarded;
import com.lumendome.seats.Registrar;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.seats.SeatMap;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.ErasureChange;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.TraceRelay;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.disk.MemoryWitness;
import com.lumendome.traces.store.StoreConfig;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.traces.wire.ClockReading;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;

/** Messages between nodes, handed to the machines that take them. */
final class PeerTargets {
  private static final SeatMap SEATS = new SeatMap(List.of(List.of("r1")), SeatMap.MAX_LEASE_US);
  private static final long READY_US = 2 * SeatMap.MAX_LEASE_US;
  private static final long TICK_US = 25_000;
  private static final List<List<String>> GROUPS =
      List.of(List.of("t1", "t2", "t3"), List.of("t4", "t5", "t6"));
  private static final Digest SHOW = ViewerTargets.CATALOG.manifest().id();
  private static final Entry.Chunk ENTRY = new Entry.Chunk(SHOW, "ann", CHUNK);
  private static final Entry TOMBSTONE = new Entry.Tombstone(SHOW, "bob");
  private static final SiteReport REPORT =
      SiteReport.of(
          SiteReport.Condition.WELL,
          new SiteReport.Offer(SiteReport.Room.DISPLACED, 4, 20),
          List.of("ann", "bob"));
  private static final Peers NOBODY = (_, _) -> {};

  private PeerTargets() {}

  static List<Target> all() {
    List<byte[]> requests = new ArrayList<>();
    List<byte[]> replies = new ArrayList<>();
    SeatKeeper keeper = keeper((_, request) -> requests.add(request));
    keeper.handOver(keeper.claim("ann", 2, 2, READY_US), READY_US);
    keeper.tick(READY_US);
    Registrar registrar = new Registrar(SEATS, (_, reply) -> replies.add(reply), 0);
    registrar.receive("s2", requests.getFirst(), READY_US);
    registrar.receive("s1", requests.getFirst(), READY_US);
    requests.add(new Forwarded("s2", SiblingLoads.encode(-3, 1e6)).encode());
    return List.of(
        new Target("seat-request", requests, input -> seatRequest(requests.getFirst(), input)),
        new Target("seat-reply", replies, PeerTargets::seatReply),
        new Target("claim-list", claimLists(), PeerTargets::claimList),
        new Target(
            "sibling-load",
            List.of(SiblingLoads.encode(-3, 1e6), SiblingLoads.encodeUnheard(new long[] {7, 9})),
            PeerTargets::siblingLoad),
        new Target("site-report", List.of(REPORT.encode()), PeerTargets::siteReport),
        new Target("trace-message", traceMessages(), PeerTargets::traceMessage),
        new Target("trace-entry", List.of(ENTRY.encode(), TOMBSTONE.encode()), PeerTargets::entry));
  }

  private static void siblingLoad(byte[] input) {
    SiblingLoads loads = new SiblingLoads(NOBODY, new NeighborWatch(NOBODY, 0));
    loads.change(List.of("s2"));
    loads.receive("s2", input);
    assertThat(loads.placesLent(0)).isNotPositive();
    assertThat(loads.excessRate(1e6)).isFinite().isNotNegative();
  }

  private static void siteReport(byte[] input) {
    assertThat(SiteReport.decode(input).encode()).isEqualTo(input);
  }

  private static SeatKeeper keeper(Peers peers) {
    SeatKeeper keeper = new SeatKeeper("s1", 1, SEATS, peers, 0);
    keeper.claim("ann", 1, 1, READY_US);
    keeper.claim("bob", 2, 2, READY_US);
    keeper.tick(READY_US);
    return keeper;
  }

  private static void seatRequest(byte[] earlier, byte[] input) {
    Registrar registrar = new Registrar(SEATS, (_, reply) -> seatReply(reply), 0);
    registrar.receive("s2", earlier, READY_US);
    registrar.receive("s1", input, READY_US);
    registrar.tick(2 * READY_US);
    assertThat(registrar.status(2 * READY_US).seats()).as("seats that never lapse").isZero();
  }

  private static void seatReply(byte[] input) {
    SeatKeeper keeper = keeper(NOBODY);
    keeper.receive("r1", input, READY_US);
    keeper.tick(READY_US + TICK_US);
    long lapsedUs = READY_US + SeatMap.MAX_LEASE_US;
    assertThat(keeper.claim("ann", 3, 3, lapsedUs).covers(lapsedUs, lapsedUs + 1)).isFalse();
  }

  /** What a site without registrars tells another, and the answer to it. */
  private static List<byte[]> claimLists() {
    List<byte[]> lists = new ArrayList<>();
    SeatKeeper keeper = keeper(NOBODY);
    keeper.claim("cy", 3, 3, READY_US).watchedUntil(Long.MAX_VALUE);
    keeper.tick(2 * READY_US);
    ClaimExchange exchange =
        new ClaimExchange(keeper, (_, list) -> lists.add(list), () -> List.of("s2"), List::of);
    exchange.tick(2 * READY_US);
    exchange.receive("s2", lists.getFirst(), 2 * READY_US);
    assertThat(lists).hasSize(2);
    return lists;
  }

  /** No list seats anybody, and no answer is longer than its question or is answered in turn. */
  private static void claimList(byte[] input) {
    SeatKeeper keeper = keeper(NOBODY);
    Seat seat = keeper.claim("cy", 3, 3, READY_US);
    Queue<byte[]> answers = new ArrayDeque<>();
    ClaimExchange exchange =
        new ClaimExchange(keeper, (_, list) -> answers.add(list), List::of, List::of);
    exchange.receive("s2", input, READY_US);
    if (!answers.isEmpty()) {
      assertThat(answers.peek()).hasSizeLessThanOrEqualTo(input.length);
      exchange.receive("s2", answers.remove(), READY_US);
    }
    assertThat(answers).isEmpty();
    keeper.tick(READY_US + TICK_US);
    assertThat(seat.covers(READY_US + TICK_US, READY_US + TICK_US + 1)).isFalse();
  }

  private static List<byte[]> traceMessages() {
    MapWindow window = MapWindow.of(SHOW, 0);
    TraceMessage.Stamp stamp = new TraceMessage.Stamp(1, 2);
    return Stream.of(
            new TraceMessage.Upload(ENTRY),
            new TraceMessage.Outcome(UploadResult.SAVED, List.of(SHOW)),
            new TraceMessage.Forward(9, 1, List.of(ENTRY, TOMBSTONE)),
            new TraceMessage.Status(
                stamp,
                stamp,
                true,
                true,
                true,
                Map.of(1L, 0L),
                new TraceMessage.Vote(
                    5,
                    true,
                    0,
                    7L,
                    new TraceMessage.Standing(
                        0, 2, 0, ClockReading.NONE, 0, new TraceMessage.LogMark(77, 2)))),
            new TraceMessage.MapQuery(window, 0, 0L),
            new TraceMessage.MapReply(
                window, 1, 0L, Collections.nCopies(MapWindow.SEGMENTS, new byte[1])),
            new TraceMessage.SampleQuery(window, 8),
            new TraceMessage.MembershipQuery(1),
            new TraceMessage.MembershipReply(1),
            new TraceMessage.SampleReply(window, List.of(ENTRY)),
            new TraceMessage.TombstoneQuery(),
            new TraceMessage.Declined(List.of(TOMBSTONE)))
        .map(TraceCodec::encode)
        .toList();
  }

  /** Two groups that have caught up hear the message from a peer, the other group and a site. */
  private static void traceMessage(byte[] input) {
    Queue<Runnable> network = new ArrayDeque<>();
    Map<String, TraceStore> stores = new LinkedHashMap<>();
    long[] nowUs = {0};
    MemoryLog log = new MemoryLog();
    for (String name : GROUPS.stream().flatMap(List::stream).toList()) {
      Peers peers =
          (to, message) -> {
            if (stores.containsKey(to)) {
              network.add(() -> stores.get(to).receive(name, message, nowUs[0]));
            }
          };
      StoreConfig config =
          new StoreConfig(name, new StoreGroups(GROUPS).groupOf(name), stores.size() + 1, "");
      stores.put(
          name,
          new TraceStore(
              config, log, new MemoryStorage(), new MemoryWitness(), peers, Runnable::run));
      stores.get(name).useGroups(GROUPS, GROUPS);
    }
    TraceRelay relay = new TraceRelay(GROUPS, NOBODY);
    relay.crowdMap(SHOW, 0, 0);
    relay.receive("t1", input, 0);
    relay.crowdMap(SHOW, 0, 0);
    for (int tick = 0; tick < 16; tick++, nowUs[0] += 4 * TICK_US) {
      stores.values().forEach(store -> store.tick(nowUs[0]));
      if (tick == 10) {
        assertThat(stores.get("t1").health(nowUs[0]).votes()).isTrue();
        stores.get("t1").save(ENTRY, _ -> {}, nowUs[0]);
        new ErasureChange.BanViewers(
                List.of(Ban.of(TOMBSTONE.viewer(), TOMBSTONE.show()).key()), false)
            .proposeTo(log)
            .join()
            .orThrow();
      }
      if (tick == 13) {
        byte[] query = TraceCodec.encode(new TraceMessage.MapQuery(MapWindow.of(SHOW, 0), 0, 0L));
        stores.get("t1").receive("s1", query, nowUs[0]);
        stores.get("t1").tick(nowUs[0]);
        Stream.of("s1", "t2", "t4", "t5", "t6")
            .forEach(from -> stores.get("t1").receive(from, input, nowUs[0]));
        Stream.of("t1", "t2", "t3")
            .forEach(from -> stores.get("t4").receive(from, input, nowUs[0]));
      }
      while (!network.isEmpty()) {
        network.remove().run();
      }
    }
  }

  /** What a store takes, it gives back unchanged after a restart. */
  private static void entry(byte[] input) {
    byte[] message = TraceCodec.encode(new TraceMessage.Forward(1, 1, List.of()));
    byte[] forward = Arrays.copyOf(message, message.length + input.length);
    System.arraycopy(input, 0, forward, message.length, input.length);
    List<Entry> entries = ((TraceMessage.Forward) TraceCodec.decode(forward)).entries();
    if (entries.size() != 1) {
      throw new BadInputException("it is not one entry");
    }
    MemoryStorage disk = new MemoryStorage();
    Ledger ledger = new Ledger(disk, 1, "");
    ledger.add(entries.getFirst());
    ledger.sync();
    assertThat(new Ledger(disk, 2, "").page(null, Integer.MAX_VALUE, true))
        .extracting(Entry::encode)
        .containsExactly(input);
  }
}
