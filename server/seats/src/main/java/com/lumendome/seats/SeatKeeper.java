package com.lumendome.seats;

import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's side of the seat protocol: claims seats and keeps them renewed. It runs on the site's
 * thread, and holds one entry for each viewer that the site has, or had within the last lease.
 */
public final class SeatKeeper implements PeerMachine {
  private static final Logger LOG = LoggerFactory.getLogger(SeatKeeper.class);

  private final String site;
  private final long incarnation;
  private final SeatMap map;
  private final long fingerprint;
  private final long grantsFromUs;
  private final List<GroupClient> groups = new ArrayList<>();
  private final Map<String, GroupClient> groupOfRegistrar = new HashMap<>();
  private Voucher voucher = Voucher.LOG;
  private long mapMismatches;

  /**
   * Starts with no seats, and takes its map for the log's until it is {@link #vouchedBy told}
   * otherwise.
   *
   * @param incarnation random, and new at every start of the site
   */
  public SeatKeeper(String site, long incarnation, SeatMap map, Peers peers, long nowUs) {
    this.site = site;
    this.incarnation = incarnation;
    this.map = map;
    this.fingerprint = map.fingerprint();
    this.grantsFromUs = nowUs + map.leaseUs();
    for (List<String> members : map.groups()) {
      GroupClient group = new GroupClient(members, map, incarnation, peers, nowUs);
      groups.add(group);
      members.forEach(member -> groupOfRegistrar.put(member, group));
    }
  }

  /**
   * Claims the viewer's seat for one connection; the request leaves on the next tick. The highest
   * (counter, nonce) wins. An earlier claim's yeses do not count for this one. A player that has
   * been seated takes any higher counter for its successor's, so it must not be seated before the
   * registrars have compared its claim with its predecessor's.
   */
  public Seat claim(String viewer, long counter, long nonce, long nowUs) {
    long key = SeatMap.keyOf(viewer);
    int index = map.groupOf(key);
    GroupClient group = groups.get(index);
    Seat earlier = group.seatOf(key);
    Majority yeses = new Majority(map.groups().get(index).size());
    Seat seat = new Seat(key, Math.max(0, counter), nonce, yeses, group, this);
    if (earlier != null && earlier.renewing()) {
      if (earlier.newerThan(seat)) {
        end(seat, earlier);
        return seat;
      }
      end(earlier, seat);
    }
    group.add(seat, nowUs);
    return seat;
  }

  public void vouchedBy(Voucher latest) {
    voucher = latest;
  }

  /** Whether a seat's yeses count in that span. */
  boolean mayGrant(long fromUs, long untilUs) {
    return fromUs >= grantsFromUs
        && switch (voucher) {
          case LOG -> true;
          case FIRST_GROUP -> groups.getFirst().confirmsMap(fromUs, untilUs);
          case NOBODY -> false;
        };
  }

  boolean lacksVoucher(long nowUs) {
    return switch (voucher) {
      case LOG -> false;
      case FIRST_GROUP -> groups.getFirst().unreachable(nowUs);
      case NOBODY -> true;
    };
  }

  private static void end(Seat loser, Seat winner) {
    loser.stopRenewing();
    loser.supersede(winner.counter, Seat.NEVER);
  }

  /** Stops renewing, so that the seat lapses. */
  public void drop(Seat seat) {
    seat.stopRenewing();
  }

  /**
   * Gives the seat up for good, and lets another site have it without waiting for it to lapse.
   *
   * @param notBeforeUs no grant to this viewer lasts beyond this time
   */
  public void handOver(Seat seat, long notBeforeUs) {
    seat.stopRenewing();
    seat.group.handOver(seat, notBeforeUs);
  }

  /** Ignores anything but a registrar's answer to this incarnation. */
  @Override
  public void receive(String from, byte[] message, long nowUs) {
    GroupClient group = groupOfRegistrar.get(from);
    SeatReply reply = group == null ? null : SeatReply.decode(message);
    if (group == null || reply == null || reply.incarnation() != incarnation) {
      return;
    }
    if (reply.map() == fingerprint) {
      group.answer(from, reply, nowUs);
    } else if (Long.bitCount(++mapMismatches) == 1) {
      LOG.warn("{} and {} differ in their registrar groups or seat lease", site, from);
    }
  }

  @Override
  public void tick(long nowUs) {
    for (GroupClient group : groups) {
      group.tick(nowUs);
    }
  }

  String site() {
    return site;
  }

  @Nullable Seat seatOf(long key) {
    return groups.get(map.groupOf(key)).seatOf(key);
  }

  /** The claims that no majority of their own group compares with other sites'. */
  Stream<Seat> withoutRegistrars(long nowUs) {
    return groups.stream().filter(it -> it.unreachable(nowUs)).flatMap(GroupClient::renewing);
  }

  /** Seats that are claimed, or dropped but not yet lapsed. */
  public int size() {
    return groups.stream().mapToInt(GroupClient::size).sum();
  }

  /** Whether a majority of the first group has answered within the last lease. */
  public boolean firstGroupAnswers(long nowUs) {
    return groups.getFirst().confirmsMap(nowUs, nowUs);
  }

  /** Whether no viewer at all can be seated. */
  public boolean seatsNobody(long nowUs) {
    return lacksVoucher(nowUs) || groups.stream().allMatch(group -> group.unreachable(nowUs));
  }

  /** The members of each group of which no majority has answered for a lease. */
  public List<List<String>> unreachableGroups(long nowUs) {
    return IntStream.range(0, groups.size())
        .filter(index -> groups.get(index).unreachable(nowUs))
        .mapToObj(map.groups()::get)
        .toList();
  }

  /** Answers from registrars that have another map. */
  public long mapMismatches() {
    return mapMismatches;
  }
}
