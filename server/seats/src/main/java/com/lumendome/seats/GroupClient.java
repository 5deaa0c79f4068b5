package com.lumendome.seats;

import com.lumendome.machine.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A site's dealings with one group of registrars: what to ask when, and what the answers mean. */
final class GroupClient {
  /** How often a group with no majority gets an empty request, to notice its return at once. */
  private static final long PROBE_US = 50_000;

  /** A retry aims just past the end of the other site's lease: too early costs a round trip. */
  private static final long RETRY_SLACK_US = 2_000;

  /**
   * A new claim to a held seat is repeated at every tick for this long, since the seat may be about
   * to be handed over. The old site hears of the move within one renewal, if not from the viewer.
   */
  private static final long EAGER_US = 500_000;

  private record Sent(long atUs, List<Seat> seats) {}

  private record Leaving(SeatHandover.GivenUp seat, long notBeforeUs) {}

  private final List<String> members;
  private final SeatMap map;
  private final long fingerprint;
  private final long incarnation;
  private final Peers peers;
  private final long startUs;

  /** Each viewer's newest claim. A dropped one stays until it lapses, for a viewer that returns. */
  private final Map<Long, Seat> seats = new LinkedHashMap<>();

  /** Requests whose answers would still count: none older than a lease. */
  private final Map<Long, Sent> sent = new HashMap<>();

  /** Seats to ask for ahead of the next renewal. */
  private final List<Seat> waiting = new ArrayList<>();

  /** Seats that were given up, until their last grants have ended. */
  private final List<Leaving> leaving = new ArrayList<>();

  /** Any answer under the same map counts as a yes here. */
  private final Majority answers;

  private long nextNumber;
  private long renewAtUs;
  private long probeAtUs;

  GroupClient(List<String> members, SeatMap map, long incarnation, Peers peers, long nowUs) {
    this.members = members;
    this.map = map;
    this.fingerprint = map.fingerprint();
    this.incarnation = incarnation;
    this.peers = peers;
    this.answers = new Majority(members.size());
    this.startUs = nowUs;
    this.renewAtUs = nowUs;
    this.probeAtUs = nowUs;
  }

  @Nullable Seat seatOf(long key) {
    return seats.get(key);
  }

  Stream<Seat> renewing() {
    return seats.values().stream().filter(Seat::renewing);
  }

  void add(Seat seat, long nowUs) {
    seats.put(seat.key, seat);
    seat.claimedAtUs = nowUs;
    askAt(seat, nowUs);
  }

  /**
   * Forgets the seat. A later claim of this viewer gets its yeses only from requests that are
   * numbered from here on.
   */
  void handOver(Seat seat, long notBeforeUs) {
    if (seats.remove(seat.key, seat)) {
      leaving.add(new Leaving(new SeatHandover.GivenUp(seat.key, nextNumber), notBeforeUs));
    }
  }

  int members() {
    return members.size();
  }

  int size() {
    return seats.size();
  }

  boolean confirmsMap(long fromUs, long untilUs) {
    return answers.covers(fromUs, untilUs);
  }

  boolean unreachable(long nowUs) {
    return answers.lapsed(nowUs) && nowUs - startUs > map.leaseUs();
  }

  void tick(long nowUs) {
    sendHandovers(nowUs);
    boolean renewal = nowUs >= renewAtUs;
    List<Seat> due = takeWaiting(nowUs);
    if (renewal) {
      renewAtUs = nowUs + map.renewalUs();
      sent.values().removeIf(request -> nowUs - request.atUs() > map.trustUs());
      due = sweep(nowUs);
    }
    if (renewal || !due.isEmpty() || (nowUs >= probeAtUs && answers.lapsed(nowUs))) {
      probeAtUs = nowUs + PROBE_US;
      int from = 0;
      do {
        int to = Math.min(due.size(), from + SeatRequest.MAX_CLAIMS);
        send(due.subList(from, to), nowUs);
        from = to;
      } while (from < due.size());
    }
  }

  /** In the order in which they were given up, since a later one stands for the earlier too. */
  private void sendHandovers(long nowUs) {
    int due = 0;
    while (due < leaving.size() && leaving.get(due).notBeforeUs() <= nowUs) {
      due++;
    }
    if (due > 0) {
      List<Leaving> ended = leaving.subList(0, due);
      sendToAll(new SeatHandover(incarnation, ended.stream().map(Leaving::seat).toList()).encode());
      ended.clear();
    }
  }

  private List<Seat> takeWaiting(long nowUs) {
    if (waiting.isEmpty()) {
      return List.of();
    }
    List<Seat> due = new ArrayList<>();
    for (Seat seat : waiting) {
      if (seat.askAtUs <= nowUs) {
        seat.askAtUs = Seat.NEVER;
        if (seat.renewing()) {
          due.add(seat);
        }
      }
    }
    waiting.removeIf(seat -> seat.askAtUs == Seat.NEVER);
    return due;
  }

  /** Forgets what has run out, and returns the seats to renew. */
  private List<Seat> sweep(long nowUs) {
    List<Seat> live = new ArrayList<>(seats.size());
    for (Iterator<Seat> all = seats.values().iterator(); all.hasNext(); ) {
      Seat seat = all.next();
      if (seat.renewing()) {
        seat.forgetOldWinner(nowUs);
        live.add(seat);
      } else if (seat.yeses.lapsed(nowUs)) {
        all.remove();
      }
    }
    return live;
  }

  private void send(List<Seat> batch, long nowUs) {
    long number = nextNumber++;
    sent.put(number, new Sent(nowUs, batch));
    sendToAll(SeatRequest.encode(fingerprint, incarnation, number, batch, nowUs));
  }

  private void sendToAll(byte[] message) {
    for (String member : members) {
      peers.send(member, message);
    }
  }

  /** Takes a reply that is known to be for this incarnation and this map. */
  void answer(String registrar, SeatReply reply, long nowUs) {
    Sent request = sent.get(reply.number());
    if (request == null || nowUs - request.atUs() > map.trustUs()) {
      return;
    }
    int member = members.indexOf(registrar);
    long yesUntilUs = request.atUs() + map.trustUs();
    boolean wasUnreachable = unreachable(nowUs);
    answers.yes(member, yesUntilUs, nowUs);
    if (wasUnreachable && !unreachable(nowUs) && request.seats().isEmpty()) {
      renewAtUs = nowUs;
    }
    List<SeatReply.Refusal> refusals = reply.refusals();
    int next = 0;
    for (int claim = 0; claim < request.seats().size(); claim++) {
      Seat seat = request.seats().get(claim);
      if (next < refusals.size() && refusals.get(next).claim() == claim) {
        refused(seat, member, refusals.get(next++), request.atUs(), nowUs);
      } else {
        seat.yeses.yes(member, yesUntilUs, nowUs);
        seat.notOutranked(member);
      }
    }
  }

  private void refused(Seat seat, int member, SeatReply.Refusal refusal, long sentUs, long nowUs) {
    if (!seat.renewing()) {
      return;
    }
    if (refusal instanceof SeatReply.Superseded(int _, long counter) && counter > 0) {
      seat.supersede(counter, nowUs + 2 * map.renewalUs());
      // A registrar remembers a claim for a lease, and a backlog of them takes a moment to arrive.
      seat.outranked(member, sentUs - map.leaseUs() - map.renewalUs(), nowUs);
      return;
    }
    seat.notOutranked(member);
    switch (refusal) {
      case SeatReply.Wait _ when nowUs - seat.claimedAtUs < EAGER_US -> askAt(seat, nowUs);
      // Timed from the send, because the retry takes as long to get there as the request did.
      case SeatReply.Wait wait ->
          askAt(seat, sentUs + Math.min(wait.leftUs(), map.leaseUs()) + RETRY_SLACK_US);
      // Nobody watches on either connection, so the next renewal is soon enough.
      case SeatReply.Superseded _ -> {}
    }
  }

  private void askAt(Seat seat, long atUs) {
    if (seat.askAtUs == Seat.NEVER) {
      waiting.add(seat);
    }
    seat.askAtUs = Math.min(seat.askAtUs, atUs);
  }
}
