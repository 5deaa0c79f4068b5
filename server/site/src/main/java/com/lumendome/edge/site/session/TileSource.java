package com.lumendome.edge.site.session;

import com.lumendome.auction.Bidder;
import com.lumendome.edge.site.link.PeerShare;
import com.lumendome.edge.site.link.PendingPayload;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import org.jspecify.annotations.Nullable;

/**
 * A site's cache. Calls come on any of the site's threads and never block: what is not at hand is
 * null and starts to load. All that it returns has been verified.
 */
public interface TileSource {
  @Nullable Show show(Digest id);

  /** A viewer waits for the show, and will then want this segment. */
  default void prepare(Digest id, int segment) {}

  /** Whether the origins have said that there is no such show. */
  boolean unknown(Digest id);

  /**
   * Whether a viewer of this show, which need not be open, waits for a base layer that no source
   * gives: the stores and origins are down or refuse it, and no neighbor has answered with it.
   */
  default boolean lacksSource(Digest id) {
    return false;
  }

  default PeerShare peerShare() {
    return PeerShare.NONE;
  }

  /** How long fetched bytes wait for the site's own CPU. Any thread may ask. */
  default long fetchesLateUs() {
    return 0;
  }

  /** Whether answers from the sources have met a queue lately. */
  default boolean isCrowded() {
    return false;
  }

  /**
   * The bytes a second of sharp tiles that the site can send, as far as its sources decide it. It
   * is infinite while they keep up. It is cheap, and any thread may ask.
   *
   * @param sendingBytesPerSecond the sharp tiles that the site has sent lately. A bound is always
   *     above that, so a site that keeps to it still finds out when the sources recover
   */
  default double sharpBytesPerSecond(double sendingBytesPerSecond) {
    return Double.POSITIVE_INFINITY;
  }

  /**
   * One show, which the site holds while it has viewers of it. A payload need only stay valid until
   * the tick ends: the site asks again for each piece. What lies on disk comes as a {@link
   * PendingPayload}, which the site keeps until it has sent all of it.
   */
  interface Show {
    Catalog catalog();

    /**
     * Whether it has been taken down since it was opened. The site asks several times a second,
     * which is also how the cache knows that the show is held.
     */
    default boolean gone() {
      return false;
    }

    /**
     * Whether the index and the base layer are here. If not, they are fetched in the order of their
     * slack, whereas a miss of {@link #index} or {@link #base} cannot wait at all.
     *
     * @param slackUs {@link Long#MAX_VALUE} to fetch nothing
     */
    default boolean hasBase(int segment, long slackUs) {
      return true;
    }

    @Nullable SegmentIndex index(int segment);

    /** The whole pack of level 0. */
    @Nullable Payload base(int segment);

    @Nullable Payload tile(int segment, int tile, int level);

    /** The highest level that is likely to be here in time for a segment that starts so soon. */
    default int maxLevel(int segment, long leadUs) {
      return Grid.TOP_LEVEL;
    }

    /** See {@link Bidder#isPriced}. */
    default boolean isPriced(int segment) {
      return false;
    }

    /** See {@link Bidder#wish}. */
    default void wish(int segment, int tile, int level, float seconds) {}

    /** See {@link Bidder#obtain}. The viewer comes to the segment in {@code leadUs}. */
    default int obtain(int segment, int tile, int level, long leadUs) {
      return level;
    }

    /** See {@link Bidder#awaitTile}. */
    default boolean awaitTile(int segment, Runnable wake) {
      return false;
    }

    /** A viewer has come to this segment. Called at most twice a second for a viewer. */
    void playing(int segment);

    /** A viewer is paused or in a lobby at this segment. Called about once a second for each. */
    void standing(int segment);

    /** How long before its segment starts a tile should be expected. Any sooner is mostly waste. */
    default long expectLeadUs() {
      return Long.MAX_VALUE;
    }

    /** This tile is likely to be sent soon. Called very often. */
    void expect(int segment, int tile, int level);
  }
}
