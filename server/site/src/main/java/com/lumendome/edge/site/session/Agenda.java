package com.lumendome.edge.site.session;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The sessions that a tick visits: those with news, those whose deadline has come on a timing
 * wheel, and those that it sends something to. A tick touches no other. See journal/quiet-tick.md.
 */
public final class Agenda {
  /** Longer than the gap between two beats. A later deadline costs one needless visit. */
  private static final long WHEEL_US = 800_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final long tickUs;
  private final int slots;
  private final List<List<Entry>> wheel;
  private final List<Entry> prompted = new ArrayList<>();
  private final List<Session> visited = new ArrayList<>();
  private long tick;
  private long tickAtUs;
  private boolean open;

  public Agenda(long tickUs) {
    this.tickUs = tickUs;
    slots = (int) (WHEEL_US / tickUs);
    wheel = Stream.<List<Entry>>generate(ArrayList::new).limit(slots).toList();
  }

  /** One session's place on the agenda. */
  final class Entry {
    private final Session session;
    private long dueTick = NEVER;
    private long visitedTick = -1;

    Entry(Session session) {
      this.session = session;
    }

    /** The next tick visits it before the rest, in the order of these calls. */
    void visitFirst() {
      if (!open) {
        prompted.add(this);
      }
    }

    /** A tick visits it at this time or just after, and the next one if that time has passed. */
    void visitBy(long atUs) {
      long waitUs = Math.clamp(atUs, tickAtUs + 1, tickAtUs + (slots - 1) * tickUs) - tickAtUs;
      long due = tick + Math.ceilDiv(waitUs, tickUs);
      if (due < dueTick) {
        dueTick = due;
        wheel.get((int) (due % slots)).add(this);
      }
    }

    /** Brings the session up to the tick that is being cleared, if there is one, and only once. */
    void visit() {
      if (open && visitedTick != tick && session.open()) {
        visitedTick = tick;
        dueTick = NEVER;
        visited.add(session);
        session.startTick(tickAtUs);
      }
    }
  }

  /** Starts a tick, and visits the sessions that are due, in it or in any that a pause skipped. */
  public void open(long nowUs) {
    long last = tick;
    tick += Math.clamp((nowUs - tickAtUs + tickUs / 2) / tickUs, 1, slots);
    tickAtUs = nowUs;
    open = true;
    prompted.forEach(Entry::visit);
    prompted.clear();
    for (long due = last + 1; due <= tick; due++) {
      List<Entry> slot = wheel.get((int) (due % slots));
      for (int i = 0; i < slot.size(); i++) {
        // An entry is left behind in its slot when its session is visited sooner.
        if (slot.get(i).dueTick == due) {
          slot.get(i).visit();
        }
      }
      slot.clear();
    }
  }

  /** Those that this tick has visited so far, in order. The list grows while the tick is open. */
  public List<Session> visited() {
    return visited;
  }

  /** Ends the visits. The caller must give each session that is still open its next deadline. */
  public void close() {
    open = false;
  }

  public void forgetVisits() {
    visited.clear();
  }
}
