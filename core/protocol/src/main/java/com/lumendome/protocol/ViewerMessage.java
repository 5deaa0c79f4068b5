package com.lumendome.protocol;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a player sends to its site. */
public sealed interface ViewerMessage {
  /**
   * The viewer's demand at every price, which replaces its last. It is also its sign of life.
   *
   * @param number counts the bids of a connection from 1
   * @param urgent the head has left the last bid, so the site answers at its next clearing
   */
  record Bid(
      int number,
      boolean urgent,
      Playhead playhead,
      LinkReport link,
      int maxLevel,
      Pose pose,
      List<Window> windows)
      implements ViewerMessage {
    public static final int MAX_WINDOWS = 24;

    public Bid {
      if (maxLevel < 0 || maxLevel > Grid.TOP_LEVEL) {
        throw new BadInputException("a bid cannot ask for level " + maxLevel);
      }
      windows = checked(windows);
    }

    /** A copy of the windows, if one bid can hold them. */
    public static List<Window> checked(List<Window> windows) {
      if (windows.size() > MAX_WINDOWS) {
        throw new BadInputException("a bid has at most " + MAX_WINDOWS + " windows");
      }
      for (int i = 1; i < windows.size(); i++) {
        if (windows.get(i).startMs() < windows.get(i - 1).endMs()) {
          throw new BadInputException("a bid's windows must be in order and not overlap");
        }
      }
      return List.copyOf(windows);
    }
  }

  /**
   * The tiles that a player brings along on a move, so that it does not buy them again.
   *
   * @param levels of each tile of {@link #SEGMENTS} segments, from {@code segment} on
   */
  record HeldTiles(int segment, byte[] levels) implements ViewerMessage {
    /** The one on screen and the next two, which is all that a site sells. */
    public static final int SEGMENTS = 3;
  }

  /** A standby's sign of life, which the site answers with {@link SiteMessage.Ready}. */
  record Ask() implements ViewerMessage {}

  /** Turns a standby into a connection like any other, as if it had just come with this hello. */
  record Start(Hello hello) implements ViewerMessage {}

  /** Keeps the base layer coming from a site where the player does not bid. It claims no seat. */
  record Want(Playhead playhead, LinkReport link) implements ViewerMessage {}

  /** Gives up the place and any seat, as closing would, and keeps the connection as a standby. */
  record Rest() implements ViewerMessage {}

  /**
   * What the viewer has got so far, which replaces the last report.
   *
   * @param viewing random, and the same in the sitting's trace chunks
   * @param number counts the sitting's reports from 1, over all connections
   * @param ageMs since the player was opened
   * @param leaving the viewer has closed the player
   * @param atEnd the playhead is at the end of the show
   * @param confirmed the total of the last report that a site has confirmed, and so has counted
   * @param played null unless the site has sent {@link SiteMessage.PartsWanted}
   */
  record Report(
      long viewing,
      int number,
      int ageMs,
      boolean leaving,
      boolean atEnd,
      Experience total,
      Experience confirmed,
      @Nullable Played played)
      implements ViewerMessage {
    public Report(
        long viewing,
        int number,
        int ageMs,
        boolean leaving,
        boolean atEnd,
        Experience total,
        Experience confirmed) {
      this(viewing, number, ageMs, leaving, atEnd, total, confirmed, null);
    }
  }

  /**
   * All that a viewing has played so far.
   *
   * @param startedMs when it began, since 1970, by the clock of the first site that asked. A
   *     player's own clock stands while its device sleeps, so its age cannot date it later
   */
  record Played(long startedMs, List<PlayedParts.Span> parts) {}

  /** An encoded {@link com.lumendome.media.TraceChunk}, to be answered by a receipt. */
  record Upload(byte[] chunk) implements ViewerMessage {}
}
