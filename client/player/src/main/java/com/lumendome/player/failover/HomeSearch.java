package com.lumendome.player.failover;

import com.lumendome.player.Dialer;
import com.lumendome.player.connection.Connections;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Directions;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks the fleet where the player should play, before it begins. It asks the sites that it was
 * given, one more whenever it has waited a while. If the one that answers does not know where the
 * viewer is, the player races it against the others that it names, and goes by the winner's answer.
 */
public final class HomeSearch {
  private static final long NEXT_SITE_US = 250_000;

  /** Then the player goes by what it has, which may be only the sites that it was given. */
  private static final long GIVE_UP_US = 2_500_000;

  /** A dial takes three round trips, so a rival must be 20 ms nearer than the best so far. */
  private static final long HEAD_START_US = 60_000;

  /** One across the fleet, and one round its winner. */
  private static final int RACES = 2;

  private record Dial(String address, long atUs) {}

  private final Connections.Opener opener;
  private final Map<Dialer.Connection, Dial> dials = new LinkedHashMap<>();
  private final Set<String> tried = new HashSet<>();
  private final ArrayDeque<String> waiting;
  private @Nullable Directions best;
  private int races;
  private long nextAtUs = Long.MIN_VALUE;
  private long giveUpAtUs = Long.MAX_VALUE;

  public HomeSearch(List<String> sites, Connections.Opener opener) {
    this.opener = opener;
    waiting = new ArrayDeque<>(sites);
  }

  /** Dials what is due, and says whether the search goes on. */
  public boolean tick(long nowUs) {
    giveUpAtUs = Math.min(giveUpAtUs, nowUs + GIVE_UP_US);
    if (nowUs >= giveUpAtUs) {
      close();
    }
    while (!waiting.isEmpty() && (nowUs >= nextAtUs || dials.isEmpty())) {
      nextAtUs = nowUs + (races == 0 ? NEXT_SITE_US : dials.isEmpty() ? HEAD_START_US : 0);
      String address = waiting.remove();
      // As a standby, so that a ticket which opens later is not counted as refused.
      Hello hello =
          opener.hello(0, Hello.Need.NEWCOMER, nowUs).with(Set.of(Ability.STANDBY, Ability.ROUTE));
      dials.put(opener.dial(address, hello), new Dial(address, nowUs));
      tried.add(address);
    }
    return !dials.isEmpty();
  }

  /** The player was held up for so long, and could have read no answer. */
  public void postpone(long byUs) {
    giveUpAtUs += giveUpAtUs == Long.MAX_VALUE ? 0 : byUs;
  }

  /** Null if no site has given any. */
  public @Nullable Directions directions() {
    return best;
  }

  /** Any other answer ends the search. If it is a refusal, the player will hear it again. */
  public void receive(Dialer.Connection socket, SiteMessage message, long nowUs) {
    Dial dial = dials.get(socket);
    if (dial == null) {
      return;
    }
    close();
    if (message instanceof Directions directions) {
      best = directions;
      races++;
      if (races <= RACES && nowUs - dial.atUs > HEAD_START_US) {
        waiting.addAll(races == 1 ? directions.far() : directions.close());
        waiting.removeAll(tried);
      }
      if (!waiting.isEmpty()) {
        waiting.addFirst(dial.address);
      }
    }
  }

  public void closed(Dialer.Connection socket) {
    dials.remove(socket);
  }

  public void close() {
    dials.keySet().forEach(Dialer.Connection::close);
    dials.clear();
    waiting.clear();
  }
}
