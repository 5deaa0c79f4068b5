package com.lumendome.edge.steering;

import com.lumendome.media.Digest;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What steering needs from its site. */
public interface SteeringSite {
  String id();

  /**
   * The other machines of its site. Their viewers are steered as guests are, since each player
   * knows one machine as its home, but they count against the site's capacity and not as guests.
   */
  default List<String> siblings() {
    return List.of();
  }

  /** Those that it has admitted, oldest first. */
  List<? extends Steerable> viewers();

  /** Walks stretches of a list, perhaps all at once, and returns their results in order. */
  default <T, R> List<R> inParts(List<T> items, Function<List<T>, R> walk) {
    return List.of(walk.apply(items));
  }

  /** How many those are, which it knows without a walk. */
  int viewerCount();

  /** Null if the viewer is not here. */
  @Nullable Residence residenceOf(String viewer);

  /** The message bytes a second that its link carries. */
  double linkRate();

  /** The share of that which its CPU and its sources can fill at present. */
  double capacityShare();

  /** Whether its sources are what holds that share down, even while it is out of service. */
  boolean lacksSources();

  /** What keeps it from taking guests, whatever room it has. */
  Obstacle obstacle();

  /** How many guests fit beside all the room that it keeps for its own viewers and a failover. */
  int guestLimit();

  /** How many more of its own viewers it admits. */
  int ownRoom();

  /** Whether it could welcome a viewer of the show at once. If not, it starts to fetch it. */
  boolean hasShow(Digest show);

  /** A viewer's credit in the auction. */
  double balance(String viewer);

  /** Takes over a viewer's credit from another site. */
  void carryBalance(String viewer, double balance);
}
