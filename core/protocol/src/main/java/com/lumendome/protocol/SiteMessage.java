package com.lumendome.protocol;

import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.Payload;
import java.util.List;

/** What a site sends to a player. A site writes in bursts, and media always follows a beat. */
public sealed interface SiteMessage {
  /** A message that ends in media bytes. */
  sealed interface Piece extends SiteMessage {
    Payload payload();
  }

  /** The viewer is admitted. */
  record Welcome(String site, long incarnation, Manifest manifest) implements SiteMessage {}

  /**
   * Starts a burst, and shows that the site is alive. Times are on the site's clock.
   *
   * @param echo the number of the viewer's last bid
   * @param echoAtUs when the site took that bid in
   */
  record Beat(long siteUs, int echo, long echoAtUs, Standing standing, boolean leave)
      implements SiteMessage {}

  /** Whether the site may grant to this viewer. */
  enum Standing {
    /** It waits for the viewer's seat. */
    WAITING,
    /**
     * It has the seat, and this burst is the outcome of a clearing that included the echoed bid.
     */
    SEATED,
    /** It cannot reach a majority of the viewer's registrars. */
    CUT_OFF
  }

  /**
   * A lease on the site's link, on the site's clock. Its rate is {@code bytes} over its length.
   *
   * @param number unique in the site's incarnation
   * @param bytes the encoded size of the tile pieces that may name this grant
   */
  record Grant(long number, long fromUs, long untilUs, int bytes) implements SiteMessage {}

  /**
   * Comes before a segment's base layer, and lets the player check every tile of that segment.
   *
   * @param seals see {@link com.lumendome.media.SegmentIndex#seals()}
   * @param proof ties the seals to the manifest
   * @param baseSizes of the 72 tiles of the base layer
   */
  record SegmentHead(int segment, List<Digest> seals, List<Digest> proof, int[] baseSizes)
      implements SiteMessage {}

  /** Part of the base layer's pack. */
  record BasePiece(int segment, int offset, Payload payload) implements Piece {}

  /**
   * Part of a sharp tile. A piece at offset 0 abandons any tile that was not finished.
   *
   * @param proof ties the tile to its level's seal; only at offset 0
   */
  record TilePiece(
      long grant,
      int segment,
      int tile,
      int level,
      int size,
      int offset,
      List<Digest> proof,
      Payload payload)
      implements Piece {}

  /** Where earlier viewers looked during a segment. */
  record CrowdMap(int segment, byte[] map) implements SiteMessage {}

  /** Where to go if this site fails. */
  record Neighbors(List<Neighbor> sites) implements SiteMessage {
    public static final int MAX = 16;
  }

  /**
   * Where to go if its neighbors fail too. The room at each counts for less the farther away it is.
   */
  record Refuges(List<Neighbor> sites) implements SiteMessage {}

  /** Tells a standby that was refused that a place is now kept for it. */
  record YourTurn() implements SiteMessage {}

  /** So many zeros, which open TCP's window while a viewer waits for its first base layer. */
  record Padding(int bytes) implements SiteMessage {
    public static final int MAX_BYTES = SiteCodec.MAX_HEAD_BYTES - 1;
  }

  /**
   * Another site.
   *
   * @param address its WebSocket URL with no path, such as {@code wss://host:port}
   * @param room how many more displaced viewers it admits; 0 if it is full or silent
   */
  record Neighbor(String address, int room) {}

  /**
   * Tells a standby connection how things stand: at first, when it asks, and at each change.
   *
   * @param room as for a {@link Neighbor}
   * @param hears the id of this site, and then those of the sites that have just spoken to it
   */
  record Ready(int room, List<String> hears) implements SiteMessage {
    public static final int MAX = 64;
  }

  /**
   * The first message to a client that can hedge, and sent again at each change.
   *
   * @param calmBidMs a player whose head is calm bids no more often than this
   * @param beatMs the longest silence to expect
   */
  record Pace(Slowness slowness, int calmBidMs, int beatMs) implements SiteMessage {
    public static final int MAX_CALM_BID_MS = 500;
    public static final int MAX_BEAT_MS = 400;
    public static final Pace USUAL = new Pace(Slowness.NONE, 0, 200);
  }

  /** Why a site is slow. */
  enum Slowness {
    NONE,
    SHORT_OF_CPU,
    /** It reaches the rest of the cluster, and no source gives it this show's base layer. */
    NO_SOURCE,
    /** This viewer's next base layer waits, or would wait, for sources that are busy. */
    SOURCES_CROWDED
  }

  /**
   * Asks the player to move to a site that has kept a place for it.
   *
   * @param address that site's; empty for the player's home
   */
  record MoveTo(String address) implements SiteMessage {}

  /**
   * The PSNR of every tile of a segment, with which a player scores its own view. No proof covers
   * them, since they decide nothing that is displayed.
   *
   * @param table see {@link com.lumendome.media.SegmentIndex#coarsePsnrs()}
   */
  record Psnrs(int segment, byte[] table) implements SiteMessage {
    public static final int ENTRIES = Grid.LEVELS * Grid.TILES;

    public int steps(int tile, int level) {
      return table[level * Grid.TILES + tile] & 0xff;
    }
  }

  /** Confirms the report of this number. With 0, it asks for the first on this connection. */
  record ReportTaken(int number) implements SiteMessage {}

  /**
   * Asks for reports that name what was played.
   *
   * @param nowMs the time by which the site dates its records, since 1970
   */
  record PartsWanted(long nowMs) implements SiteMessage {}

  /** Answers an upload. */
  record Receipt(Digest chunk, Outcome outcome) implements SiteMessage {}

  /** What became of an upload. */
  enum Outcome {
    SAVED,
    /** It will never be saved. */
    REFUSED,
    RETRY
  }

  /**
   * When the ticket's showing starts, or has started, on the clock of this site's beats. It comes
   * with the first beat, and again whenever the site's reckoning has changed.
   */
  record ShowingStart(long siteUs) implements SiteMessage {}

  /**
   * Where a viewer should play. Each list holds addresses.
   *
   * @param sites its home, and then the others nearby
   * @param far empty if the viewer's place is known. Otherwise the site has taken the viewer to be
   *     beside it, and these, from all over the fleet, may prove nearer
   * @param close the same, from this site's part of the fleet
   */
  record Directions(List<String> sites, List<String> refuges, List<String> far, List<String> close)
      implements SiteMessage {
    /** In each list. */
    public static final int MAX = 8;
  }

  /** A fresh ticket, for later connections. */
  record Renewed(String ticket) implements SiteMessage {}

  /**
   * The last message of a connection.
   *
   * @param counter the winning counter, if the reason is {@link Reason#SUPERSEDED}
   */
  record Goodbye(Reason reason, long counter, String cause) implements SiteMessage {
    public static Goodbye of(Reason reason, String cause) {
      return new Goodbye(reason, 0, cause);
    }

    /** For a ticket that is good but not open yet, which the counter then tells; otherwise 0. */
    public long untilOpenMs() {
      return reason == Reason.BAD_TICKET ? counter : 0;
    }

    /** Whether another site may judge otherwise, so that a player goes on until it has asked. */
    public boolean letsPlayOn() {
      return reason == Reason.BAD_TICKET || reason == Reason.UNKNOWN_SHOW;
    }
  }

  /** Why a site ends a connection. */
  enum Reason {
    FULL,
    BAD_TICKET,
    BAD_MESSAGE,
    UNKNOWN_SHOW,
    /** The viewer has a newer connection. */
    SUPERSEDED,
    /** The viewer has been silent for too long. */
    IDLE
  }
}
