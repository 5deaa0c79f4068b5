package com.lumendome.edge.steering;

import com.lumendome.media.Digest;

/** What steering knows of one viewer at a site. */
public interface Steerable {
  String viewer();

  Digest show();

  Residence residence();

  /** Whether its player follows a move to any site. If not, it goes only to a neighbor and back. */
  boolean roams();

  /** Whether the front door has chosen its home. */
  default boolean wasRouted() {
    return false;
  }

  /** Whether it is here beyond the site's capacity, and not from a failover. */
  default boolean isPastCapacity() {
    return false;
  }

  /** Of its show, in bytes a second. A show's sharp levels grow with it. */
  double baseRate();

  /** The most bytes a second that it may be able to use. It is 0 while paused. */
  double usableRate();

  /** The bytes a second that its own link has last shown; 0 if unknown. */
  double shownRate();

  /** 0 if unknown. */
  int roundTripMs();

  /** The mean level of the tiles in its view, or NaN if it is not playing. */
  double level(long nowUs);

  /** The sharpest level that it wants. */
  int maxLevel();

  /** Whether a move now would risk no stall, and a short gap in its grants would not show. */
  boolean mayMove(long nowUs);

  /** Whether it is playing or about to, with enough of the show left for a move to pay. */
  boolean watchesOn();

  /** Asks it to go to a site's address or, if that is empty, home. */
  void askToMove(String address);
}
