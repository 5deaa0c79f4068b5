package com.lumendome.tickets;

import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.Outcome;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessChange.Sales;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.access.TicketHorizon;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.http.HttpError;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Gives a sale its place in the control log's order. Its methods block, and throw status 503 if the
 * log is out of reach.
 */
public record SaleOrder(NodeAccess access) {
  /** An origin of a new cluster is informed a moment after its first read. */
  private static final long INFORMED_WAIT_US = 2_000_000;

  /** A record runs ahead of the tickets, so that few sales have to change it. */
  private static final Duration SHOW_LEAD = Duration.ofHours(6);

  private static final int LIFE_PER_KEY_LEAD = 8;

  /** Returns once this origin has every change that was committed before the call. */
  public void catchUp() {
    catchUp(access.log().read());
  }

  /** The same, with a read that began after the sale did. */
  public void catchUp(CompletableFuture<Long> read) {
    reach(read);
    if (!access.awaitInformed(MachineLoop.nowUs() + INFORMED_WAIT_US)) {
      throw refusal("the revocations from before the upgrade are not in the control log yet");
    }
  }

  /**
   * Returns the serial for tickets of this key and these shows. Call it after {@link #catchUp}. It
   * first makes sure that the log knows how long they last, so that neither their key nor a
   * revocation of them is dropped too soon.
   */
  public long serialFor(
      String keyId,
      Digest passSecret,
      List<Digest> shows,
      Instant now,
      Instant expires,
      int lifeS) {
    long expiryS = expires.getEpochSecond();
    long hours = TicketHorizon.hoursFor(Duration.between(now, expires));
    AccessState state = access.state();
    KeyUse key = state.use(keyId);
    if (key.passSecret().isEmpty()
        || key.lastExpiryS() < expiryS
        || shows.stream().anyMatch(show -> state.use(show.toString()).lastExpiryS() < expiryS)
        || !state.horizon().covers(hours, expiryS)) {
      Map<String, KeyUse> uses = new HashMap<>();
      uses.put(keyId, new KeyUse(passSecret.toString(), expiryS + lifeS / LIFE_PER_KEY_LEAD));
      shows.forEach(
          show -> uses.put(show.toString(), new KeyUse("", expiryS + SHOW_LEAD.toSeconds())));
      reach(
          new Sales(uses, hours)
              .proposeTo(access.log())
              .thenApply(Outcome::orThrow)
              .thenCompose(committed -> access.log().await(committed.index())));
    }
    // Last, so that every revocation with a higher serial comes after that record.
    return AccessState.serialAt(access.log().index());
  }

  private static void reach(CompletableFuture<Long> index) {
    try {
      index.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof LogUnavailableException unavailable) {
        throw refusal(String.valueOf(unavailable.getMessage()));
      }
      throw e;
    }
  }

  private static HttpError refusal(String why) {
    return new HttpError(503, "no ticket was sold: " + why);
  }
}
