package com.lumendome.node.tickets;

import static com.lumendome.node.tickets.SharedNumber.RUN_START_NEGATED_MS;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.keys.Ticket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Orders a sale against revocations that its origin may have missed, whose serials are the
 * operator's clock. The origin's wall clock alone will not do: if it is ahead, the ticket outlives
 * a later revocation. So other nodes note when each run of an origin began, by their own clocks,
 * and a sale is no later than those make it.
 */
final class SaleDates {
  /** A start is noted anew only if it is this much earlier, since each change goes to all nodes. */
  private static final long STEP_MS = 100;

  /** More than clocks that are kept right differ by. */
  private static final long FUTURE_MS = 2_000;

  /** All sites are one witness, so that a fleet adds one entry for a run. No id has this name. */
  private static final String SITES = "*";

  /** How long an origin's process has run, by its monotonic clock. */
  record Uptime(String run, long ms) {}

  enum Verdict {
    BEFORE,
    AFTER,
    /** Its origin dates it after, but nobody has dated that origin's run. */
    UNWITNESSED
  }

  private SaleDates() {}

  /**
   * The name under which a node notes an origin's runs. Empty if it has the same clock, unless all
   * that hold the rules have.
   */
  static Optional<String> witness(ClusterFile cluster, Member self, Member origin) {
    if (sharesHost(self, origin)
        && AccessPartners.holders(cluster).stream().anyMatch(node -> !sharesHost(node, origin))) {
      return Optional.empty();
    }
    return Optional.of(nameOf(self));
  }

  /** What a witness adds to the rules when it hears an origin. */
  static AccessRules heard(AccessRules rules, String witness, Uptime origin, Instant wallClock) {
    String name = origin.run() + "/" + witness;
    long startMs = wallClock.toEpochMilli() - origin.ms();
    boolean isNews =
        !RUN_START_NEGATED_MS.isIn(rules, name)
            || startMs < -RUN_START_NEGATED_MS.of(rules, name) - STEP_MS;
    return isNews ? RUN_START_NEGATED_MS.raise(name, -startMs) : AccessRules.NONE;
  }

  /** Where the sale lies against the revocation that has this serial. */
  static Verdict order(Ticket ticket, long serial, AccessRules rules) {
    if (ticket.viewerSerial() >= serial) {
      return Verdict.AFTER;
    }
    Ticket.SaleDate sold = ticket.sold();
    if (sold == null || sold.wallMs() < serial) {
      return Verdict.BEFORE;
    }
    Long startMs = startsMs(rules).get(ticket.run());
    if (startMs == null) {
      return Verdict.UNWITNESSED;
    }
    return startMs + sold.uptimeMs() >= serial ? Verdict.AFTER : Verdict.BEFORE;
  }

  /**
   * A run that has yet to begin, by this node's clock, was witnessed by clocks that were ahead.
   * This node then bears witness that nobody knows how old it is.
   */
  static AccessRules doubts(AccessRules rules, Member self, Instant wallClock) {
    return startsMs(rules).entrySet().stream()
        .filter(start -> start.getValue() > wallClock.toEpochMilli() + FUTURE_MS)
        .map(start -> RUN_START_NEGATED_MS.raise(start.getKey() + "/" + nameOf(self), 0))
        .reduce(AccessRules.NONE, AccessRules::merge);
  }

  /** By run, when its witnesses say that it began. */
  private static Map<String, Long> startsMs(AccessRules rules) {
    Map<String, List<Long>> negatedMs = new HashMap<>();
    RUN_START_NEGATED_MS
        .all(rules)
        .forEach(
            (name, timeMs) ->
                negatedMs
                    .computeIfAbsent(name.split("/", -1)[0], _ -> new ArrayList<>())
                    .add(timeMs));
    Map<String, Long> startsMs = new HashMap<>();
    negatedMs.forEach((run, times) -> startsMs.put(run, -highestButOne(times).orElseThrow()));
    return startsMs;
  }

  private static String nameOf(Member witness) {
    return witness.role() == Role.EDGE ? SITES : witness.id();
  }

  /**
   * Of three or more clocks, one that is wrong is passed over. Of fewer, nobody can tell which is
   * wrong, so this is the highest.
   */
  static OptionalLong highestButOne(Collection<Long> timesMs) {
    return timesMs.stream()
        .sorted(Comparator.reverseOrder())
        .skip(timesMs.size() < 3 ? 0 : 1)
        .mapToLong(Long::longValue)
        .findFirst();
  }

  private static boolean sharesHost(Member one, Member other) {
    return one.address().canonical().host().equals(other.address().canonical().host());
  }
}
