package com.lumendome.edge.site;

import com.lumendome.edge.site.link.BurstBuilder;
import com.lumendome.edge.site.neighbors.SiteLists;
import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.edge.site.session.Paces;
import com.lumendome.edge.site.session.Session;
import java.util.ArrayList;
import java.util.List;

/** Sends one shard's bursts, at the end of a tick. */
final class Dispatch {
  private final SiteLists siteLists;
  private final TraceDesk traces;
  private final Paces paces;
  private final List<MediaSession> prompted = new ArrayList<>();
  private final List<MediaSession> others = new ArrayList<>();

  /** The last run's grants. Each run makes a new list. */
  List<SiteLog.Granted> grants = List.of();

  Dispatch(SiteLists siteLists, TraceDesk traces, Paces paces) {
    this.paces = paces;
    this.siteLists = siteLists;
    this.traces = traces;
  }

  /**
   * @param visited every session that the tick has visited, with the longest wait for an answer
   *     first
   * @param onTime whether the writers keep up
   */
  void run(List<Session> visited, boolean onTime, long nowUs) {
    grants = new ArrayList<>(grants.size());
    for (Session session : visited) {
      BurstBuilder outbox = session.outbox;
      if (session.open()
          && session.stream() != null
          && outbox.due(onTime && session.awaitsRegrant(nowUs), nowUs)) {
        (outbox.prompted() ? prompted : others).add(session.stream());
      }
    }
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
      if (session.outbox.granted()) {
        grants.add(new SiteLog.Granted(session.viewer, session.outbox.grant()));
      }
      session.outbox.flush(session.beat(nowUs));
    }
    streams.clear();
  }
}
