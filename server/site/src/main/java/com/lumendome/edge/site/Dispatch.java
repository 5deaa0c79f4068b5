package com.lumendome.edge.site;

import com.lumendome.edge.site.link.BurstBuilder;
import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.neighbors.SiteLists;
import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.edge.site.session.Paces;
import com.lumendome.edge.site.session.Session;
import com.lumendome.protocol.SiteMessage.Grant;
import java.util.ArrayList;
import java.util.List;

/** Ends a tick: logs its grants, and only then sends its bursts. */
final class Dispatch {
  private final LinkBudget budget;
  private final SiteLog log;
  private final SiteLists siteLists;
  private final TraceDesk traces;
  private final Paces paces;
  private final List<MediaSession> prompted = new ArrayList<>();
  private final List<MediaSession> others = new ArrayList<>();

  private long loggedGrants;

  Dispatch(LinkBudget budget, SiteLog log, SiteLists siteLists, TraceDesk traces, Paces paces) {
    this.paces = paces;
    this.budget = budget;
    this.log = log;
    this.siteLists = siteLists;
    this.traces = traces;
  }

  /**
   * @param visited every session that the tick has visited, with the longest wait for an answer
   *     first
   * @param onTime whether the writers keep up
   */
  void run(List<Session> visited, boolean onTime, long nowUs) {
    Session[] holders = new Session[(int) (budget.grants() - loggedGrants)];
    for (Session session : visited) {
      BurstBuilder outbox = session.outbox;
      if (session.open()
          && session.stream() != null
          && outbox.due(onTime && session.awaitsRegrant(nowUs), nowUs)) {
        (outbox.prompted() ? prompted : others).add(session.stream());
        if (outbox.granted()) {
          holders[(int) (outbox.grantNumber() - loggedGrants - 1)] = session;
        }
      }
    }
    for (Session holder : holders) {
      Grant grant = holder.outbox.grant();
      log.grant(holder.viewer, grant.number(), grant.fromUs(), grant.untilUs(), grant.bytes());
    }
    loggedGrants = budget.grants();
    log.tick(
        budget.fromUs(),
        budget.untilUs(),
        budget.baseBytes(),
        budget.grantedBytes(),
        budget.peerBytes());
    // The link needs the whole tick to carry the bursts, so turning heads go first.
    flush(prompted, nowUs);
    flush(others, nowUs);
  }

  private void flush(List<MediaSession> streams, long nowUs) {
    for (MediaSession stream : streams) {
      Session session = stream.session;
      session.addOwedPass();
      session.tellOf(siteLists);
      paces.addTo(session);
      traces.addMaps(stream, nowUs);
      stream.reports.add(nowUs);
      session.outbox.flush(session.beat(nowUs));
    }
    streams.clear();
  }
}
