package com.lumendome.edge.site.session;

import static com.lumendome.edge.site.session.BaseSchedule.bySlack;

import com.lumendome.edge.site.link.LinkSlice;
import java.util.ArrayList;
import java.util.List;

/** Sends one shard's base layer that is not due yet, to the emptiest buffers first. */
public final class BufferFiller {
  /**
   * A base layer that the site lacks takes none of the tick. So one tick would order every
   * viewer's, and the cache would evict most before their turn. See journal/cold-path.md.
   */
  private static final int MOST_ORDERS = 64;

  private final LinkSlice budget;
  private final BaseDemand demand;

  /** This tick's viewers that are owed a sign of life and have room. */
  private final List<MediaSession> owed = new ArrayList<>();

  /** Of this tick's base layers, how many the site has lacked. */
  private int orders;

  public BufferFiller(LinkSlice budget, BaseDemand demand) {
    this.budget = budget;
    this.demand = demand;
  }

  public void startTick() {
    owed.clear();
    orders = 0;
  }

  /** Takes a viewer that the tick has visited, and to whom nothing is due. */
  public void consider(MediaSession stream, long nowUs) {
    if (stream.baseWanted() > 0 && stream.session.outbox.idle(nowUs)) {
      owed.add(stream);
    }
  }

  /**
   * Sends whole segments where it can, so it may pass {@code maxBytes}, but never the tick. Viewers
   * that are owed a sign of life go first: that saves a flush, and delays none of their sharp
   * tiles.
   */
  public long readAhead(long maxBytes, long nowUs) {
    long before = budget.baseBytes();
    long until = before + maxBytes;
    List<MediaSession> idle = mayGoOn(until) ? bySlack(owed) : List.of();
    for (int i = 0; i < idle.size() && mayGoOn(until); i++) {
      if (idle.get(i).session.outbox.idle(nowUs)) {
        readAhead(idle.get(i));
      }
    }
    List<MediaSession> all = mayGoOn(until) ? bySlack(demand.wanting()) : List.of();
    for (int i = 0; i < all.size() && mayGoOn(until); i++) {
      readAhead(all.get(i));
    }
    return budget.baseBytes() - before;
  }

  private boolean mayGoOn(long untilBaseBytes) {
    return budget.left() > 0 && budget.baseBytes() < untilBaseBytes;
  }

  private void readAhead(MediaSession stream) {
    stream.session.visit();
    if (stream.mayReadAhead() && (!stream.lacksBaseAtSite() || orders++ < MOST_ORDERS)) {
      stream.base.send(budget.length().queueUs(), Long.MAX_VALUE);
    }
  }
}
