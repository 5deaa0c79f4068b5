package com.lumendome.edge.steering;

import com.lumendome.config.SteeringMode;
import com.lumendome.edge.steering.MoveHistories.History;
import com.lumendome.media.Digest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What two sites say to move viewers. Any of it may be lost, late or repeated. */
sealed interface SteeringMessage {
  /** Asks for a quote. A site that steers in another mode offers no place for guests. */
  record Inquiry(SteeringMode mode) implements SteeringMessage {}

  /**
   * What a viewer would get at the site, counting those that are on their way there.
   *
   * @param guests how many more guests it takes at present
   * @param returning how many of its own viewers it takes back at present
   * @param detourMs what the asking site's viewers have added to their round trips by coming
   * @param details null in an {@link Acceptance}
   */
  record Quote(LinkPrice price, int guests, int returning, int detourMs, @Nullable Details details)
      implements SteeringMessage {}

  /**
   * The rest of a quote.
   *
   * @param level the mean level in its viewers' views, or NaN
   * @param shows the {@link #key}s of the shows that are watched there
   * @param terms by home, for those whose viewers it has had as guests
   */
  record Details(Obstacle obstacle, double level, Set<Integer> shows, Map<String, Terms> terms) {
    /** A show that is left out only counts as a little dearer. */
    static final int MAX_SHOWS = 128;

    /** Sixteen neighbors and as many of theirs, twice over. */
    static final int MAX_HOMES = 64;

    static int key(Digest show) {
      return (int) show.word0();
    }
  }

  /**
   * What a host has learned from the guests of one home.
   *
   * @param surcharge what their having been worse off adds to its price for them
   */
  record Terms(int detourMs, double surcharge) {}

  /**
   * Offers viewers. The other site takes each that leaves its price at or under the ceiling.
   *
   * @param returning they are its own, and guests at the sender
   */
  record Proposal(long number, boolean returning, List<Candidate> viewers)
      implements SteeringMessage {
    static final int MAX_VIEWERS = 128;
  }

  /**
   * One viewer of a proposal.
   *
   * @param balance its credit in the auction, which is negative if it is in debt
   * @param roundTripMs at its home
   */
  record Candidate(
      String viewer,
      Digest show,
      double budget,
      double balance,
      int roundTripMs,
      double ceiling,
      Past past) {}

  /**
   * Where a candidate comes from.
   *
   * @param home empty if that is the sender
   * @param level in its view at the sender, or NaN
   */
  record Past(String home, double level, History history) {}

  /**
   * Says which of a proposal's viewers have a place waiting, by their positions in it.
   *
   * @param quote without details, and with only the exact line of its price
   */
  record Acceptance(long number, Quote quote, List<Integer> taken) implements SteeringMessage {}
}
