package com.lumendome.player;

import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.SiteMessage.Neighbor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to look for another site, and where. The old connection stays until a new one is
 * welcomed. An attempt costs nothing until then, because only a bid claims the viewer's seat.
 */
final class Failover {
  /** Two of a site's beats. A shorter pause of the site ends before an attempt is welcomed. */
  static final long SILENCE_US = 430_000;

  static final long STARVED_US = 700_000;

  /** Long enough for the site to hear whether its neighbors are cut off too, and say so. */
  private static final long CUT_OFF_US = 800_000;

  /** A slow attempt is not given up, which would feed a storm, but joined by one elsewhere. */
  private static final long PATIENCE_US = 450_000;

  /** With no round trip known. It leaves time for three more tries before a start 2 s away. */
  private static final long FIRST_PATIENCE_US = 800_000;

  private static final int HANDSHAKE_ROUND_TRIPS = 3;

  /** After this a site may be dialed again, which is sooner than TCP would try once more. */
  private static final long ATTEMPT_US = 2_500_000;

  /** The oldest attempt is kept for this long, so that even a very slow handshake can finish. */
  private static final long OLDEST_ATTEMPT_US = 10_000_000;

  private static final long MIN_BACKOFF_US = 100_000;
  private static final long MAX_BACKOFF_US = 800_000;

  /** Why the player wants another site. */
  private enum Motive {
    NONE,
    /** There is no site, or it is silent, or its base layer has stopped. */
    LOST,
    DRAINED,
    CANNOT_GRANT,
    HOMESICK
  }

  /** Opens a connection with the player's present state in its hello. */
  interface Opener {
    Dialer.Connection open(String address, long counter, Need need, long nowUs);
  }

  private final DialBudget budget = new DialBudget();
  private final SiteBook book;
  private final Homesickness homesickness;
  private final Opener opener;
  private final LinkMeter meter;
  private final Lag lag;
  private final RandomGenerator random;
  private final List<SiteConnection> attempts = new ArrayList<>();

  /** The sites dialed in this pass over the book. */
  private final Set<String> tried = new HashSet<>();

  private @Nullable SiteConnection current;
  private Motive motive = Motive.NONE;
  private long counter;
  private int passes;

  /** How long the last refusal took to come, or 0. */
  private long refusalUs;

  private boolean displaced;
  private boolean atHome;
  private long nextDialUs = Long.MIN_VALUE;

  Failover(List<String> sites, Opener opener, LinkMeter meter, Lag lag, RandomGenerator random) {
    this.book = new SiteBook(sites);
    this.homesickness = new Homesickness(random);
    this.opener = opener;
    this.meter = meter;
    this.lag = lag;
    this.random = random;
  }

  void tick(long nowUs) {
    while (attempts.size() > 1 && nowUs - attempts.get(1).dialedAtUs >= ATTEMPT_US) {
      failed(attempts.get(1), nowUs);
    }
    if (!attempts.isEmpty() && nowUs - attempts.getFirst().dialedAtUs >= OLDEST_ATTEMPT_US) {
      failed(attempts.getFirst(), nowUs);
    }
    if (!atHome && homesickness.due(nowUs) && !book.hasRoom(book.home(), nowUs)) {
      homesickness.putOff(nowUs);
    }
    Motive latest = motive(nowUs);
    budget.observe(latest == Motive.NONE, nowUs);
    if (latest != motive) {
      startOver();
      motive = latest;
    }
    // Each round trip of a handshake waits for the player's own thread.
    long graceUs = attempts.isEmpty() ? 0 : HANDSHAKE_ROUND_TRIPS * lag.us(nowUs);
    if (motive != Motive.NONE && nowUs - graceUs >= nextDialUs && budget.allows(nowUs)) {
      dialNext(nowUs);
    }
  }

  @Nullable SiteConnection current() {
    return current;
  }

  /** Null for a connection that the player has closed. */
  @Nullable SiteConnection find(Dialer.Connection socket) {
    if (current != null && current.socket.equals(socket)) {
      return current;
    }
    return attempts.stream().filter(it -> it.socket.equals(socket)).findFirst().orElse(null);
  }

  void welcomed(SiteConnection connection, long nowUs) {
    attempts.remove(connection);
    if (current != null && (motive == Motive.LOST || motive == Motive.DRAINED)) {
      book.failed(current.address, nowUs);
    }
    close();
    current = connection;
    atHome = connection.address.equals(book.home());
    motive = Motive.NONE;
    displaced = true;
    homesickness.moved(nowUs);
  }

  void learn(List<Neighbor> neighbors) {
    book.learn(neighbors);
  }

  /** The site broke the connection, or the player no longer trusts it. */
  void failed(SiteConnection connection, long nowUs) {
    if (attempts.contains(connection) && nowUs - connection.dialedAtUs < ATTEMPT_US) {
      budget.refund();
    }
    displaced = true;
    book.failed(connection.address, nowUs);
    drop(connection, nowUs);
  }

  /** The site is well, but has no room. */
  void refused(SiteConnection connection, long nowUs) {
    refusalUs = nowUs - connection.dialedAtUs;
    budget.refund();
    book.failed(connection.address, nowUs);
    drop(connection, nowUs);
  }

  /** Ends a connection through no fault of its site. */
  void drop(SiteConnection connection, long nowUs) {
    connection.socket.close();
    if (connection.equals(current)) {
      current = null;
      // A site that welcomes and then drops at once must not be redialed in a tight loop.
      motive = Motive.LOST;
      nextDialUs = Math.max(nowUs, connection.dialedAtUs + MAX_BACKOFF_US / 2);
    } else if (attempts.remove(connection)) {
      nextDialUs = nowUs;
    }
  }

  /** Whether a winning counter can only be another player's. */
  boolean isForeign(long winningCounter, SiteConnection loser) {
    return winningCounter > counter || (winningCounter == counter && loser.counter == counter);
  }

  void pass(long winningCounter) {
    counter = Math.max(counter, winningCounter);
  }

  void close() {
    startOver();
    if (current != null) {
      current.socket.close();
      current = null;
    }
  }

  private Motive motive(long nowUs) {
    long readUntilUs = nowUs - lag.us(nowUs);
    if (current == null
        || readUntilUs - current.heardAtUs >= SILENCE_US
        || readUntilUs - current.fedAtUs >= STARVED_US) {
      return Motive.LOST;
    }
    if (current.askedToLeave()) {
      return Motive.DRAINED;
    }
    if (current.cutOffForUs(nowUs) >= CUT_OFF_US) {
      return Motive.CANNOT_GRANT;
    }
    boolean underWay = motive == Motive.HOMESICK && !attempts.isEmpty();
    return !atHome && (underWay || homesickness.due(nowUs)) ? Motive.HOMESICK : Motive.NONE;
  }

  private void dialNext(long nowUs) {
    String address = choose(nowUs);
    if (address == null) {
      long backoffUs = Math.min(MAX_BACKOFF_US, MIN_BACKOFF_US << Math.min(passes, 8));
      nextDialUs = nowUs + random.nextLong(backoffUs / 2, backoffUs);
      passes++;
      tried.clear();
      return;
    }
    tried.add(address);
    budget.spend(nowUs);
    displaced |= !attempts.isEmpty(); // A site has not answered.
    counter++;
    attempts.add(
        new SiteConnection(opener.open(address, counter, need(), nowUs), address, counter, nowUs));
    long handshakeUs =
        meter.roundTripUs() == 0 ? refusalUs : HANDSHAKE_ROUND_TRIPS * meter.roundTripUs();
    nextDialUs = nowUs + (handshakeUs == 0 ? FIRST_PATIENCE_US : PATIENCE_US + handshakeUs);
    if (motive == Motive.HOMESICK) {
      homesickness.tried(nowUs);
    }
  }

  private @Nullable String choose(long nowUs) {
    String present = current == null ? "" : current.address;
    Predicate<String> untried = address -> !tried.contains(address) && !isAwaited(address, nowUs);
    Predicate<String> elsewhere = untried.and(address -> !address.equals(present));
    if (elsewhere.test(book.home()) && book.hasRoom(book.home(), nowUs)) {
      return book.home();
    }
    if (motive == Motive.HOMESICK) {
      return null;
    }
    String choice = book.withRoom(elsewhere, random, nowUs);
    if (choice == null && motive != Motive.CANNOT_GRANT) {
      choice = book.any(elsewhere, random, nowUs);
    }
    // With nowhere else to go, a fresh connection to the same site may still cure a broken one.
    // That site always admits it, so the others are first asked as a last resort.
    return choice == null && motive == Motive.LOST && passes > 0
        ? book.any(untried, random, nowUs)
        : choice;
  }

  private boolean isAwaited(String address, long nowUs) {
    return attempts.stream()
        .anyMatch(it -> it.address.equals(address) && nowUs - it.dialedAtUs < ATTEMPT_US);
  }

  private Need need() {
    return switch (motive) {
      case NONE, HOMESICK -> Need.NEWCOMER;
      case CANNOT_GRANT -> Need.DISPLACED;
      case LOST, DRAINED ->
          passes > 0 ? Need.LAST_RESORT : displaced ? Need.DISPLACED : Need.NEWCOMER;
    };
  }

  private void startOver() {
    attempts.forEach(attempt -> attempt.socket.close());
    attempts.clear();
    tried.clear();
    passes = 0;
    nextDialUs = Long.MIN_VALUE;
  }
}
