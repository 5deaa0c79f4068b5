package com.lumendome.tickets;

import com.lumendome.control.ControlLog;
import com.lumendome.keys.Ticket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The reads of the control log that a site has begun for tickets whose sale it had not heard of.
 * Nobody waits for one, since that would hold up other viewers. Any thread may use it.
 */
public final class SaleReads {
  /** At this many they are all forgotten, and made again as needed. */
  private static final int MOST = 10_000;

  private record SoldAt(List<Long> epochs, Ticket.@Nullable Follows follows, long serial) {}

  private final ControlLog log;
  private final Map<SoldAt, CompletableFuture<Long>> reads = new ConcurrentHashMap<>();

  SaleReads(ControlLog log) {
    this.log = log;
  }

  /** Whether the log has been read since this ticket first came. If not, a read is under way. */
  boolean areDoneFor(Ticket ticket) {
    if (reads.size() >= MOST) {
      reads.clear();
    }
    return log.caughtUp()
        && reads
                .compute(
                    new SoldAt(ticket.epochs(), ticket.follows(), ticket.viewerSerial()),
                    (_, begun) ->
                        begun == null || begun.isCompletedExceptionally() ? log.read() : begun)
                .state()
            == Future.State.SUCCESS;
  }
}
