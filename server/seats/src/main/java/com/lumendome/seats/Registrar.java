package com.lumendome.seats;

import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One vote on who holds each seat of its group. It saves no seat and never talks to other
 * registrars. The time given with a message must have been read after that message arrived.
 */
public final class Registrar implements PeerMachine {
  public static final int DEFAULT_MAX_SEATS = 2_000_000;

  /** Counts since the start, but for {@code serving} and {@code seats}. */
  public record Status(
      boolean serving,
      int seats,
      long yeses,
      long refusedHeld,
      long refusedSuperseded,
      long refusedFull,
      long handovers,
      long mapMismatches,
      long malformed) {}

  private final long leaseUs;
  private final long fingerprint;
  private final int maxSeats;
  private final Peers peers;
  private final long servesFromUs;
  private final SeatTable table = new SeatTable();
  private volatile Set<String> fenced = Set.of();
  private long sweepAtUs;
  private long yeses;
  private long refusedHeld;
  private long refusedSuperseded;
  private long refusedFull;
  private long handovers;
  private long mapMismatches;
  private long malformed;

  public Registrar(SeatMap map, Peers peers, long nowUs) {
    this(map, DEFAULT_MAX_SEATS, peers, nowUs);
  }

  /** Starts silent, until every yes of an earlier life has run out. */
  public Registrar(SeatMap map, int maxSeats, Peers peers, long nowUs) {
    this.leaseUs = map.leaseUs();
    this.fingerprint = map.fingerprint();
    this.maxSeats = maxSeats;
    this.peers = peers;
    this.servesFromUs = nowUs + SeatMap.MAX_LEASE_US;
    this.sweepAtUs = servesFromUs;
  }

  /** From now on these machines get no answer. Any thread may call it. */
  public void fence(Set<String> machines) {
    fenced = Set.copyOf(machines);
  }

  @Override
  public void receive(String from, byte[] message, long nowUs) {
    Forwarded passed = Forwarded.decode(message);
    if (passed != null) {
      peers.send(passed.machine, new Forwarded(from, passed.message).encode());
      return;
    }
    if (nowUs < servesFromUs || fenced.contains(from)) {
      return;
    }
    SeatRequest request = SeatRequest.decode(message);
    if (request != null) {
      answer(from, request, nowUs);
      return;
    }
    SeatHandover handover = SeatHandover.decode(message);
    if (handover == null) {
      malformed++;
      return;
    }
    long claimant = claimant(from, handover.incarnation());
    for (SeatHandover.GivenUp seat : handover.seats()) {
      int row = table.find(seat.key());
      if (row != SeatTable.ABSENT && table.free(row, claimant, seat.number())) {
        handovers++;
      }
    }
  }

  /** A site's incarnation, as a number that is random like the incarnation. */
  private static long claimant(String site, long incarnation) {
    return SeatMap.keyOf(site) ^ incarnation;
  }

  private void answer(String from, SeatRequest request, long nowUs) {
    List<SeatReply.Refusal> refusals = new ArrayList<>();
    if (request.map() == fingerprint) {
      long claimant = claimant(from, request.incarnation());
      for (int claim = 0; claim < request.claims(); claim++) {
        SeatReply.Refusal refusal = decide(claimant, request, claim, nowUs);
        if (refusal != null) {
          refusals.add(refusal);
        }
      }
    } else {
      mapMismatches++;
    }
    peers.send(
        from,
        new SeatReply(fingerprint, request.incarnation(), request.number(), refusals).encode());
  }

  private SeatReply.@Nullable Refusal decide(
      long claimant, SeatRequest request, int claim, long nowUs) {
    int row = table.find(request.key(claim));
    if (row == SeatTable.ABSENT) {
      if (table.size() >= maxSeats) {
        refusedFull++;
        return new SeatReply.Wait(claim, leaseUs);
      }
      row = table.add(request.key(claim));
    }
    long counter = Math.max(0, request.counter(claim));
    long nonce = request.nonce(claim);
    if (table.hasNewerClaim(row, claimant, counter, nonce, nowUs)) {
      refusedSuperseded++;
      return new SeatReply.Superseded(claim, table.newestCounter(row));
    }
    table.setNewest(row, claimant, counter, nonce, nowUs + leaseUs);
    if (table.holder(row) != claimant && nowUs < table.heldUntilUs(row)) {
      refusedHeld++;
      return new SeatReply.Wait(claim, table.heldUntilUs(row) - nowUs);
    }
    table.hold(row, claimant, request.number(), nowUs + leaseUs);
    yeses++;
    return null;
  }

  @Override
  public void tick(long nowUs) {
    if (nowUs >= sweepAtUs) {
      sweepAtUs = nowUs + leaseUs;
      table.removeLapsed(nowUs);
    }
  }

  public Status status(long nowUs) {
    return new Status(
        nowUs >= servesFromUs,
        table.size(),
        yeses,
        refusedHeld,
        refusedSuperseded,
        refusedFull,
        handovers,
        mapMismatches,
        malformed);
  }
}
