package com.lumendome.seats;

import com.lumendome.machine.Peers;
import com.lumendome.seats.ClaimList.Claim;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/**
 * Finds a viewer's players at other sites while the registrars cannot. A site that is without them
 * tells nearby sites of its watched claims, and each answers with those of its own that beat them.
 * This only ever ends a session. It seats nobody, so the safety of seats does not rest on it.
 */
public final class ClaimExchange {
  private static final long EVERY_US = 250_000;

  private final SeatKeeper keeper;
  private final Peers peers;
  private final Supplier<Collection<String>> nearbySites;
  private long dueAtUs = Long.MIN_VALUE;

  public ClaimExchange(SeatKeeper keeper, Peers peers, Supplier<Collection<String>> nearbySites) {
    this.keeper = keeper;
    this.peers = peers;
    this.nearbySites = nearbySites;
  }

  public void tick(long nowUs) {
    if (nowUs < dueAtUs) {
      return;
    }
    dueAtUs = nowUs + EVERY_US;
    List<Claim> watched =
        keeper
            .withoutRegistrars(nowUs)
            .map(seat -> Claim.of(seat, nowUs))
            .filter(claim -> claim.counter() > 0)
            .toList();
    for (int from = 0; from < watched.size(); from += SeatRequest.MAX_CLAIMS) {
      int to = Math.min(watched.size(), from + SeatRequest.MAX_CLAIMS);
      byte[] message = new ClaimList(false, watched.subList(from, to)).encode();
      nearbySites.get().forEach(site -> peers.send(site, message));
    }
  }

  /** Ignores anything but another site's claims. */
  public void receive(String from, byte[] message, long nowUs) {
    ClaimList list = ClaimList.decode(message);
    if (list == null) {
      return;
    }
    List<Claim> better = new ArrayList<>();
    for (Claim theirs : list.claims()) {
      Seat seat = keeper.seatOf(theirs.key());
      if (seat != null && seat.renewing()) {
        Claim own = Claim.of(seat, nowUs);
        if (theirs.beats(own)) {
          seat.outrankedAtSite(theirs.counter(), nowUs);
        } else {
          better.add(own);
        }
      }
    }
    if (!list.isAnswer() && !better.isEmpty()) {
      peers.send(from, new ClaimList(true, better).encode());
    }
  }
}
