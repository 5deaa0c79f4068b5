package com.lumendome.lab.sim.network;

import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The events of one node, or of one group of viewers, in order of virtual time. Ties go by who
 * posted them and in what order, so the order never depends on threads.
 */
public final class Lane {
  private final int number;
  private final long lookaheadUs;
  private final PriorityQueue<Event> events = new PriorityQueue<>();

  /** Events from other lanes, which may be running on other threads. */
  private final List<Event> mail = new ArrayList<>();

  private volatile boolean hasMail;
  private long posted;
  private long nowUs;

  private record Event(long atUs, int source, long number, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      if (atUs != other.atUs) {
        return Long.compare(atUs, other.atUs);
      }
      return source != other.source
          ? Integer.compare(source, other.source)
          : Long.compare(number, other.number);
    }
  }

  public Lane(int number, long lookaheadUs, long nowUs) {
    this.number = number;
    this.lookaheadUs = lookaheadUs;
    this.nowUs = nowUs;
  }

  public long nowUs() {
    return nowUs;
  }

  /** Schedules an event on this lane, at once if its time has passed. */
  public void at(long atUs, Runnable action) {
    events.add(new Event(Math.max(atUs, nowUs), number, posted++, action));
  }

  /** Schedules an event on another lane, at least the lookahead from now. */
  public void post(Lane to, long atUs, Runnable action) {
    if (atUs < nowUs + lookaheadUs) {
      throw new IllegalArgumentException("an event would reach another lane too soon");
    }
    Event event = new Event(atUs, number, posted++, action);
    synchronized (to.mail) {
      to.mail.add(event);
      to.hasMail = true;
    }
  }

  /** Whether anything may be due before this time. */
  public boolean busyBefore(long endUs) {
    return hasMail || (!events.isEmpty() && events.element().atUs() < endUs);
  }

  public void runUntil(long endUs) {
    synchronized (mail) {
      events.addAll(mail);
      mail.clear();
      hasMail = false;
    }
    while (!events.isEmpty() && events.element().atUs() < endUs) {
      Event event = events.remove();
      nowUs = event.atUs();
      event.action().run();
    }
  }
}
