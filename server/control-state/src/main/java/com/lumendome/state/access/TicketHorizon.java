package com.lumendome.state.access;

import com.lumendome.keys.Ticket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Knows up to which serial all tickets and their passes have ended, so that the revocations up to
 * there can be dropped. Those tickets are refused from then on, so no clock can bring one back.
 *
 * <p>A wall clock that jumps ahead must not end tickets early either. So they count as ended only
 * once the origins' wall clocks say so, and so does a count of hours that were measured on
 * monotonic clocks. That count stands still while the cluster is down, and never runs ahead.
 *
 * @param hour how many have been counted
 * @param floor every ticket with a lower serial has ended
 * @param sold covers all tickets so far
 * @param earlier each covers the tickets up to its serial; the oldest first
 */
public record TicketHorizon(long hour, long floor, End sold, List<Mark> earlier) {
  /** For tickets of which nothing is known. They open within 366 days, and last 7. */
  static final Duration LONGEST_TO_EXPIRY = Duration.ofDays(366 + 7);

  public static final long MOST_HOURS = hoursFor(LONGEST_TO_EXPIRY);

  /** Version 0.2 kept no record of its tickets, which last up to a week. */
  static final TicketHorizon START =
      new TicketHorizon(0, 0, new End(hoursFor(Duration.ofDays(7)), 0), List.of());

  /**
   * When some tickets have ended: after this hour, and once this expiry and its passes are over.
   */
  public record End(long hour, long lastExpiryS) {}

  record Mark(long serial, End end) {}

  /** How many counted hours outlast a ticket that expires so soon, and its passes. */
  public static long hoursFor(Duration toExpiry) {
    // One for the part of an hour, and one since the hour under way may be nearly over.
    return toExpiry.plus(Ticket.VIEWING).toHours() + 2;
  }

  public boolean covers(long hours, long lastExpiryS) {
    return hour + hours <= sold.hour && lastExpiryS <= sold.lastExpiryS;
  }

  TicketHorizon covering(long hours, long lastExpiryS) {
    End end = new End(Math.max(sold.hour, hour + hours), Math.max(sold.lastExpiryS, lastExpiryS));
    return new TicketHorizon(hour, floor, end, earlier);
  }

  /** Counts an hour. Takes the serial of the latest revocation, and the origins' slowest clock. */
  TicketHorizon nextHour(long latestSerial, long wallS) {
    List<Mark> marks = new ArrayList<>(earlier);
    if (latestSerial > (marks.isEmpty() ? floor : marks.getLast().serial)) {
      if (!marks.isEmpty() && marks.getLast().end.equals(sold)) {
        marks.removeLast();
      }
      marks.add(new Mark(latestSerial, sold));
    }
    long ended = floor;
    while (!marks.isEmpty()
        && marks.getFirst().end.hour <= hour
        && marks.getFirst().end.lastExpiryS + Ticket.VIEWING.toSeconds() < wallS) {
      ended = marks.removeFirst().serial;
    }
    return new TicketHorizon(hour + 1, ended, sold, List.copyOf(marks));
  }
}
