package com.lumendome.node.tickets;

import static com.lumendome.node.tickets.SharedNumber.RUN_START_NEGATED_MS;

import com.lumendome.node.keys.Ticket;
import java.time.Instant;

/**
 * Orders a sale against revocations that its origin may have missed, whose serials are the
 * operator's clock. The origin's wall clock alone will not do: if it is ahead, the ticket outlives
 * a later revocation. So sites note when each run of an origin began, by their own clocks, and a
 * sale is as old as the slowest of all those clocks makes it.
 */
final class SaleDates {
  /** A start is noted anew only if it is this much earlier, since each change goes to all nodes. */
  private static final long STEP_MS = 100;

  /** How long an origin's process has run, by its monotonic clock. */
  record Uptime(String run, long ms) {}

  private SaleDates() {}

  /** What a site adds to the rules when it hears an origin. */
  static AccessRules heard(AccessRules rules, Uptime origin, Instant wallClock) {
    long startMs = wallClock.toEpochMilli() - origin.ms();
    boolean isNews =
        !RUN_START_NEGATED_MS.isIn(rules, origin.run())
            || startMs < startMs(rules, origin.run()) - STEP_MS;
    return isNews ? RUN_START_NEGATED_MS.raise(origin.run(), -startMs) : AccessRules.NONE;
  }

  /** That of the latest revocation which the ticket outlives. */
  static long serialOf(Ticket ticket, AccessRules rules) {
    Ticket.SaleDate sold = ticket.sold();
    if (sold == null || !RUN_START_NEGATED_MS.isIn(rules, ticket.run())) {
      return ticket.viewerSerial();
    }
    long dateMs = Math.min(sold.wallMs(), startMs(rules, ticket.run()) + sold.uptimeMs());
    return Math.max(ticket.viewerSerial(), dateMs);
  }

  private static long startMs(AccessRules rules, String run) {
    return -RUN_START_NEGATED_MS.of(rules, run);
  }
}
