package com.lumendome.edge.site.session;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.TokenBucket;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Ask;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Connections that viewers of other sites keep ready here, one for a viewer. They hold no place and
 * no seat. Each is told which sites this one hears from, by which a player tells a dead site from a
 * dropout of its own link. See journal/standby-connection.md.
 */
public final class Standbys {
  /** The limit at all but the largest sites. */
  public static final int LEAST_LIMIT = 16_384;

  /** As many as the viewers of so many neighbors of its own size. */
  private static final int FOR_EACH_PLACE = 4;

  /** Players ask every 2 s. */
  private static final long IDLE_US = 10_000_000;

  /** Questions that come faster than this get no answer, so that they cannot fill the link. */
  private static final long MIN_GAP_US = LinkBudget.TICK_US;

  /**
   * Each start and each rest is answered, so starts have the same limit, with a second to spare.
   */
  private static final double STARTS_A_SECOND = 1e6 / MIN_GAP_US;

  private final String site;
  private final int limit;
  private final Vacancies room;
  private final Paces paces;

  /** By viewer, the longest silent first. */
  private final SequencedMap<String, Standby> held = new LinkedHashMap<>();

  private List<String> hears;
  private long refused;
  private boolean toldCrowded;

  private record Standby(Session session, long askedAtUs) {}

  /** How many more displaced viewers the site admits, as it tells this one. */
  public interface Vacancies {
    int offeredTo(String viewer, long nowUs);
  }

  /** Takes the site's own id. */
  public Standbys(String site, int limit, Vacancies room, Paces paces) {
    this.limit = limit;
    this.paces = paces;
    this.site = site;
    this.room = room;
    hears = List.of(site);
  }

  /** The viewer port takes twice as many connections, so that standbys cannot keep a viewer out. */
  public static int limitFor(int capacity) {
    return Math.clamp((long) FOR_EACH_PLACE * capacity, LEAST_LIMIT, Integer.MAX_VALUE / 2);
  }

  public int size() {
    return held.size();
  }

  public long refused() {
    return refused;
  }

  public void add(Session session, long nowUs) {
    Standby older = held.get(session.viewer);
    if (older != null) {
      dismiss(older.session, Reason.IDLE, "this viewer has a newer standby");
    }
    if (held.size() < limit) {
      session.tellStartEarly(nowUs); // Any later, its beat could cross the next hello.
      answer(session, nowUs);
    } else {
      refused++;
      dismiss(session, Reason.FULL, "site " + site + " holds too many standbys");
    }
  }

  /** Takes any message but a start. A rest may have crossed the refusal that made it a standby. */
  public void receive(Session standby, ViewerMessage message, long nowUs) {
    if (!(message instanceof Ask || message instanceof ViewerMessage.Rest)) {
      // Uploads wait their turn, so one that was sent before a rest may come after it.
      if (!(standby.hedges && message instanceof ViewerMessage.Upload)) {
        dismiss(standby, Reason.BAD_MESSAGE, "a standby may only ask, or start to play");
      }
    } else if (nowUs - Objects.requireNonNull(held.get(standby.viewer)).askedAtUs >= MIN_GAP_US) {
      answer(standby, nowUs);
    }
  }

  static TokenBucket startsOfAConnection(long nowUs) {
    return new TokenBucket(STARTS_A_SECOND, STARTS_A_SECOND, nowUs);
  }

  /** Ends a standby that starts to play, and returns false if its connection has ended with it. */
  public boolean start(Session standby, long nowUs) {
    if (!standby.starts.take(1, nowUs)) {
      dismiss(standby, Reason.BAD_MESSAGE, "this connection starts and rests too often");
      return false;
    }
    end(standby);
    return true;
  }

  /** Forgets a session, if it is a standby. */
  public void end(Session session) {
    if (session.open() && session.hello.can(Ability.STANDBY)) {
      session.end();
      held.remove(session.viewer);
    }
  }

  /** Tells every standby at once if the sites that this one vouches for have changed. */
  public void vouchFor(List<String> others, long nowUs) {
    List<String> latest = Stream.concat(Stream.of(site), others.stream()).limit(Ready.MAX).toList();
    if (!latest.equals(hears)) {
      hears = latest;
      held.values().forEach(standby -> sendReady(standby.session, nowUs));
    }
  }

  public void tick(long nowUs) {
    if (toldCrowded != paces.areSourcesCrowded()) {
      toldCrowded = !toldCrowded;
      held.values().forEach(standby -> paces.tellNow(standby.session));
    }
    while (!held.isEmpty() && nowUs - held.firstEntry().getValue().askedAtUs > IDLE_US) {
      dismiss(held.firstEntry().getValue().session, Reason.IDLE, "nothing was heard for 10 s");
    }
  }

  public void dismiss(Session session, Reason reason, String cause) {
    session.sayGoodbye(Goodbye.of(reason, cause));
    end(session);
  }

  private void answer(Session session, long nowUs) {
    held.putLast(session.viewer, new Standby(session, nowUs));
    paces.tellNow(session);
    sendReady(session, nowUs);
  }

  private void sendReady(Session session, long nowUs) {
    session.outbox.sendNow(new Ready(Math.max(0, room.offeredTo(session.viewer, nowUs)), hears));
  }
}
