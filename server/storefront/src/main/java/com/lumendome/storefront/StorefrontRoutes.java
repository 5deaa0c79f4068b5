package com.lumendome.storefront;

import com.lumendome.node.Node;
import com.lumendome.origin.OriginServer;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.transport.http.Access;

/** The routes of docs/reference/storefront.yaml that the origin's own parts do not serve. */
public final class StorefrontRoutes {
  private StorefrontRoutes() {}

  /** For an origin that has not started yet. */
  public static void install(Node node, NodeAccess access) {
    Inquiry inquiry = new Inquiry(node, access);
    ViewingReports viewings = new ViewingReports(inquiry);
    String show = OriginServer.SHOWS_PATH + "/{show}";
    node.routes()
        .post("/v1/refunds", Access.TICKETS, new Refunds(inquiry)::refund)
        .get("/v1/viewings", Access.REPORTS, viewings::page)
        .get(show + "/plays", Access.REPORTS, viewings::plays)
        .get(show + "/heat", Access.METRICS, new HeatMaps(inquiry)::answer);
  }
}
