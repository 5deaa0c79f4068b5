package com.lumendome.node.tickets;

import static com.lumendome.node.tickets.SharedNumber.RUN_START_NEGATED_MS;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.keys.Ticket;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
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

  /** All sites are one witness, so that a fleet adds one entry for a run. No id has this name. */
  private static final String SITES = "*";

  /** How long an origin's process has run, by its monotonic clock. */
  record Uptime(String run, long ms) {}

  private SaleDates() {}

  /**
   * The name under which a node notes an origin's runs. Empty if it has the same clock, unless the
   * whole cluster has.
   */
  static Optional<String> witness(ClusterFile cluster, Member self, Member origin) {
    if (sharesHost(self, origin)
        && !cluster.members().stream().allMatch(node -> sharesHost(node, origin))) {
      return Optional.empty();
    }
    return Optional.of(self.role() == Role.EDGE ? SITES : self.id());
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

  /** Whether the ticket was sold after the revocation that has this serial. */
  static boolean follows(Ticket ticket, long serial, AccessRules rules) {
    if (ticket.viewerSerial() >= serial) {
      return true;
    }
    Ticket.SaleDate sold = ticket.sold();
    if (sold == null || sold.wallMs() < serial) {
      return false;
    }
    List<Long> negatedStartsMs =
        RUN_START_NEGATED_MS.all(rules).entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(ticket.run() + "/"))
            .map(Map.Entry::getValue)
            .toList();
    return highestButOne(negatedStartsMs).stream()
        .anyMatch(negatedStartMs -> sold.uptimeMs() - negatedStartMs >= serial);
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
