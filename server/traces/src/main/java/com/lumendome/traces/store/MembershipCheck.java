package com.lumendome.traces.store;

import com.lumendome.machine.Peers;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.MembershipQuery;
import com.lumendome.traces.wire.TraceMessage.MembershipReply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Holds the uploads of a site that has just started, until the other groups say that this one still
 * belongs to the cluster. The group may have been forgotten while that site was down, and deletes
 * would then miss it. Sites that ran at the time have confirmed that they do not use it.
 */
final class MembershipCheck {
  /** By then the site has turned to another store. */
  private static final long HOLD_US = 1_000_000;

  /** Two stores of every group take part in forgetting one, so one of any two knows. */
  private static final int ENOUGH = 2;

  /**
   * @param query the first that was sent after the upload came
   */
  private record Held(long query, long sinceUs, LongConsumer save) {}

  private final List<List<String>> groupsAtStart;
  private final Peers peers;
  private final Deque<Held> oldestFirst = new ArrayDeque<>();
  private final Map<String, Long> answered = new HashMap<>();
  private final long firstQuery;
  private long lastQuery;
  private List<List<String>> otherGroups;

  /**
   * @param incarnation keeps an answer to an earlier process from counting
   */
  MembershipCheck(List<List<String>> otherGroups, Peers peers, long incarnation) {
    this.groupsAtStart = otherGroups;
    this.otherGroups = otherGroups;
    this.peers = peers;
    firstQuery = incarnation >>> 2;
    lastQuery = firstQuery;
  }

  /** Stops waiting for a group that has left the cluster file whole, as a restart would. */
  void heedOnly(Predicate<String> listed) {
    otherGroups = groupsAtStart.stream().filter(group -> group.stream().anyMatch(listed)).toList();
  }

  /** Calls {@code save} with the time, or never. False if too many wait already. */
  boolean hold(LongConsumer save, long nowUs) {
    if (otherGroups.isEmpty()) {
      save.accept(nowUs);
      return true;
    }
    return oldestFirst.size() < PendingWrites.MAX_WAITING
        && oldestFirst.add(new Held(lastQuery + 1, nowUs, save));
  }

  void tick(long nowUs) {
    oldestFirst.removeIf(held -> nowUs - held.sinceUs() >= HOLD_US);
    if (!oldestFirst.isEmpty()) {
      byte[] query = TraceCodec.encode(new MembershipQuery(++lastQuery));
      otherGroups.forEach(group -> group.forEach(store -> peers.send(store, query)));
    }
  }

  void receive(String from, MembershipReply reply, long nowUs) {
    if (reply.number() <= lastQuery) {
      answered.merge(from, reply.number(), Math::max);
    }
    while (!oldestFirst.isEmpty() && isAnswered(oldestFirst.getFirst().query())) {
      oldestFirst.removeFirst().save().accept(nowUs);
    }
  }

  private boolean isAnswered(long query) {
    return otherGroups.stream()
        .allMatch(
            group ->
                group.stream().filter(it -> answered.getOrDefault(it, firstQuery) >= query).count()
                    >= ENOUGH);
  }
}
