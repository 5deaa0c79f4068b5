package com.lumendome.edge.site;

import com.lumendome.edge.site.session.BaseSchedule;
import com.lumendome.edge.site.session.BufferFiller;
import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import java.util.ArrayList;
import java.util.List;

/**
 * Some of a site's sessions, and the steps of a tick that concern only them. A step reads the rest
 * of the site, and leaves whatever would change it in a list for the site's thread.
 */
final class Shard {
  final Session.Shared shared;
  final Dispatch dispatch;
  final BufferFiller filler;

  // What the last visits found.
  final List<Session> unwelcomed = new ArrayList<>();
  final List<MediaSession> dueBase = new ArrayList<>();
  final List<MediaSession> midTile = new ArrayList<>();

  /** What the last review found. */
  final List<Session> finished = new ArrayList<>();

  private final BaseSchedule base;

  Shard(Session.Shared shared, BaseSchedule base, Dispatch dispatch) {
    this.shared = shared;
    this.base = base;
    this.dispatch = dispatch;
    filler = new BufferFiller(shared.budget(), shared.baseDemand());
  }

  /** Brings up to the tick the sessions that have news or a deadline. */
  void visit(long nowUs) {
    unwelcomed.clear();
    dueBase.clear();
    midTile.clear();
    filler.startTick();
    shared.counts().startTick(shared.budget().length().us());
    shared.agenda().open(nowUs);
    for (Session session : visited()) {
      if (session.stream() == null) {
        unwelcomed.add(session);
      } else {
        enlist(session, nowUs);
      }
    }
  }

  /** Has a visited session take part in this tick, if it has its stream. */
  void enlist(Session session, long nowUs) {
    MediaSession stream = session.stream();
    if (!session.open() || stream == null) {
      return;
    }
    stream.beforeClearing();
    if (base.isDue(stream, nowUs)) {
      base.hurryFetchAfterLoss(stream, nowUs);
      dueBase.add(stream);
    } else {
      filler.consider(stream, nowUs);
    }
    if (stream.tiles.underWay()) {
      midTile.add(stream);
    }
  }

  List<Session> visited() {
    return shared.agenda().visited();
  }

  void send(boolean onTime, long nowUs) {
    shared.agenda().close();
    dispatch.run(visited(), onTime, nowUs);
  }

  /** Sets the next visit of each session that the tick has visited, unless it has to end. */
  void review(long nowUs) {
    finished.clear();
    for (Session session : visited()) {
      if (session.open() && Roster.goodbyeFor(session, nowUs) != null) {
        finished.add(session);
      } else if (session.open()) {
        session.review(nowUs);
      }
    }
    shared.agenda().forgetVisits();
  }
}
