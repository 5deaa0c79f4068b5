package com.lumendome.edge.server.tick;

import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one viewer has sent and the site has not taken in yet. A network thread fills it and the
 * site's thread empties it.
 */
final class Mailbox {
  /** A bid, and twice the uploads that a player keeps in flight. It sends a lost one again. */
  static final int MAX_MESSAGES = 12;

  static final int MAX_TURNS = 8;

  private final Runnable dropped;
  private int turns;
  private List<ViewerMessage> messages = new ArrayList<>(2);

  Mailbox(Runnable dropped) {
    this.dropped = dropped;
  }

  /**
   * A bid replaces the one before it, but passes no message, since it vouches for the uploads that
   * follow it. Returns whether the mailbox was empty.
   */
  synchronized boolean add(ViewerMessage message) {
    boolean empty = messages.isEmpty();
    if (isTurn(message)) {
      addTurn(message);
      return empty;
    }
    if (message instanceof Bid bid) {
      // A bid from before a start or a rest is another session's.
      for (int i = messages.size() - 1; i >= 0 && !isTurn(messages.get(i)); i--) {
        if (messages.get(i) instanceof Bid earlier && earlier.number() < bid.number()) {
          messages.remove(i);
          messages.add(earlier.urgent() ? urgent(bid) : bid);
          return false;
        }
      }
    }
    // The last place is a bid's, so that a viewer with many uploads is still heard.
    if (messages.size() - turns < (message instanceof Bid ? MAX_MESSAGES : MAX_MESSAGES - 1)) {
      messages.add(message);
    } else {
      dropped.run();
    }
    return empty;
  }

  /**
   * A player sends a start or a rest only once, so they have places of their own. Past those, the
   * two before the newest cancel out, and go with what was sent for their sessions.
   */
  private void addTurn(ViewerMessage turn) {
    if (turns == MAX_TURNS) {
      while (turns > MAX_TURNS - 2) {
        turns -= isTurn(messages.removeLast()) ? 1 : 0;
        dropped.run();
      }
    }
    turns++;
    messages.add(turn);
  }

  private static boolean isTurn(ViewerMessage message) {
    return message instanceof ViewerMessage.Start || message instanceof ViewerMessage.Rest;
  }

  synchronized List<ViewerMessage> take() {
    turns = 0;
    List<ViewerMessage> taken = messages;
    messages = new ArrayList<>(2);
    return taken;
  }

  /** Empties it if it holds one message, which passes the test. */
  synchronized @Nullable ViewerMessage takeOnly(Predicate<ViewerMessage> test) {
    return messages.size() == 1 && turns == 0 && test.test(messages.getFirst())
        ? messages.removeLast()
        : null;
  }

  private static Bid urgent(Bid bid) {
    return new Bid(
        bid.number(), true, bid.playhead(), bid.link(), bid.maxLevel(), bid.pose(), bid.windows());
  }
}
