package com.lumendome.storefront;

import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.tickets.AccessClient;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Turns;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Ends sold tickets, as {@code lumen revoke} does. */
final class Refunds {
  private record Refund(@Nullable String order, @Nullable String viewer, @Nullable String show) {}

  private record Refunded(int connectionsEnded, List<String> down, List<String> inDoubt) {}

  /** Enough for 1,000 a second where the farthest site takes a quarter of a second to confirm. */
  private final Turns turns = new Turns(256, "refunds");

  private final Inquiry inquiry;
  private final FleetConnections fleet;

  Refunds(Inquiry inquiry) {
    this.inquiry = inquiry;
    fleet = inquiry.node().own(new FleetConnections(inquiry));
  }

  Response refund(Request request) throws IOException, InterruptedException {
    Refund refund = request.json(Refund.class);
    try (Closeable _ = turns.take()) {
      long index = commit(refund);
      inquiry.catchUp();
      AccessClient.Delivery done = fleet.couriers().confirm(inquiry.log().lastEntry(), index);
      return Response.json(new Refunded(done.connectionsEnded(), done.down(), done.inDoubt()))
          .withStatus(done.inDoubt().isEmpty() ? 200 : 202);
    }
  }

  private List<String> ids(String show) {
    try {
      return new CatalogueClient(inquiry.log()).toRevoke(show);
    } catch (BadInputException unknown) {
      throw new HttpError(404, "no show has this id or title");
    }
  }

  private long commit(Refund refund) throws InterruptedException {
    inquiry.catchUp();
    try {
      inquiry.log().require(Format.OF_0_7, "a refund");
      List<String> keys = RevocationKey.allOf(refund.order, refund.viewer, refund.show, this::ids);
      return new AccessChange.Revocation(keys).proposeTo(inquiry.log()).join().orThrow().index();
    } catch (LogUnavailableException e) {
      throw new HttpError(503, Causes.describe(e));
    }
  }
}
