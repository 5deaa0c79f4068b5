package com.lumendome.edge.steering;

import com.lumendome.edge.steering.SteeringMessage.Details;
import com.lumendome.edge.steering.SteeringMessage.Proposal;
import com.lumendome.edge.steering.SteeringMessage.Quote;
import com.lumendome.edge.steering.SteeringMessage.Terms;
import org.jspecify.annotations.Nullable;

/** Another site, as a place to send viewers: its latest quote, and how moves there have gone. */
final class Partner {
  /** A calm site asks once a second, and plans with the answers to its last round. */
  private static final long QUOTE_LIFE_US = 1_600_000;

  /**
   * What a proposal counts for when nobody is taken. The site is usually fetching the show, or has
   * just filled up, so only many in a row make it dear.
   */
  private static final double DECLINED_SHARE = 0.02;

  /** A failure is weighed against the moves of about this long. */
  private static final double TRIES_FADE_US = 10e6;

  /** A surcharge of this share of the price is worth telling the operator. */
  private static final double TELLING = 0.5;

  private static final long NEVER = Long.MAX_VALUE;

  final String id;
  long sent;
  long stayed;

  /** Its quote does not count the viewers that it has been offered until this time. */
  private long awaitedUntilUs = Long.MIN_VALUE;

  private long heldUntilUs = Long.MIN_VALUE;

  private final Surcharge failures = Surcharge.brief();
  private final Surcharge desertions = Surcharge.lasting();

  /** Viewers that have been asked to go there, and are still here. */
  private int underWay;

  /** Those, and the ones that have gone and may yet come back. */
  private int followed;

  /** A fading count of the viewers that have been asked to go there. */
  private double tries;

  private long triedUs;
  private @Nullable Quote quote;
  private long quotedUs;
  private long askedUs = Long.MIN_VALUE / 2;
  private long askingSinceUs;

  /** When it was last silent or out of service. */
  private long unwellUs = Long.MIN_VALUE;

  /** When a guest last left it unasked, unless one that went later has stayed. */
  private long desertedUs = NEVER;

  private Obstacle lastFailure = Obstacle.NONE;

  Partner(String id) {
    this.id = id;
  }

  void asked(long nowUs) {
    askingSinceUs = isAsked(nowUs) ? askingSinceUs : nowUs;
    askedUs = nowUs;
  }

  void quoted(Quote latest, long nowUs) {
    Details details = latest.details();
    boolean outOfService = details != null && details.obstacle() == Obstacle.OUT_OF_SERVICE;
    unwellUs = outOfService || quote(nowUs) == null ? nowUs : unwellUs;
    quote = latest;
    quotedUs = nowUs;
  }

  /** The quote of an acceptance has no details, so the last ones stand. */
  void answered(Quote brief, long nowUs) {
    Details details = quote == null ? null : quote.details();
    quoted(
        new Quote(brief.price(), brief.guests(), brief.returning(), brief.detourMs(), details),
        nowUs);
    awaitedUntilUs = Long.MIN_VALUE;
  }

  /** Null if it has not answered lately. */
  @Nullable Quote quote(long nowUs) {
    return nowUs - quotedUs <= QUOTE_LIFE_US ? quote : null;
  }

  double surcharge(long nowUs) {
    return failures.amount(nowUs) + desertions.amount(nowUs);
  }

  boolean hasBeenWellSince(long sinceUs, long nowUs) {
    return unwellUs <= sinceUs && quote(nowUs) != null;
  }

  /** A proposal has left, and its answer is awaited until this time. */
  void offered(long untilUs) {
    awaitedUntilUs = untilUs;
  }

  void holdOffers(long untilUs) {
    heldUntilUs = untilUs;
  }

  /** How many viewers it may be offered. After a bad result, one goes ahead as a trial. */
  int mostToOffer(long nowUs) {
    if (Math.max(awaitedUntilUs, heldUntilUs) > nowUs) {
      return 0;
    }
    if (desertedUs != NEVER) {
      return followed == 0 ? 1 : 0;
    }
    return lastFailure == Obstacle.NOT_REACHED ? Math.max(0, 1 - underWay) : Proposal.MAX_VIEWERS;
  }

  /** A viewer has been asked to go there. */
  void departing(long nowUs) {
    sent++;
    underWay++;
    followed++;
    tries = 1 + tries * Math.exp(Math.min(0, triedUs - nowUs) / TRIES_FADE_US);
    triedUs = nowUs;
  }

  void reached(long nowUs) {
    underWay--;
    lastFailure = Obstacle.NONE;
    failures.relent(nowUs);
  }

  void notReached(double priceHere, long nowUs) {
    underWay--;
    stayed++;
    lastFailure = Obstacle.NOT_REACHED;
    failures.add(1 / tries, priceHere, nowUs);
  }

  /** A viewer that was asked at this time has stayed there. */
  void kept(long askedAtUs) {
    desertedUs = askedAtUs > desertedUs ? NEVER : desertedUs;
  }

  /**
   * One has left again, though the site was well. That may be a passing fault, unless it recurs.
   */
  void deserted(long askedAtUs, double priceHere, long nowUs) {
    boolean wasTrial = askedAtUs > desertedUs;
    (wasTrial ? desertions : failures).add(wasTrial ? 1 : 1 / tries, priceHere, nowUs);
    desertedUs = nowUs;
  }

  /** Whether a move there has yet to be judged, for which its quotes must go on. */
  boolean isFollowed() {
    return followed > 0;
  }

  /** It is clear how one viewer's move went. */
  void concluded() {
    followed--;
  }

  void declined(double priceHere, long nowUs) {
    lastFailure = lastFailure == Obstacle.NONE ? Obstacle.DECLINES : lastFailure;
    failures.add(DECLINED_SHARE, priceHere, nowUs);
  }

  /** What is in the way of the viewers of {@code home}, while this site looks for a host. */
  Obstacle obstacle(String home, long nowUs) {
    Quote latest = quote(nowUs);
    if (!isAsked(nowUs) || latest == null) {
      boolean overdue = isAsked(nowUs) && nowUs - askingSinceUs > QUOTE_LIFE_US;
      return overdue ? Obstacle.NO_ANSWER : Obstacle.NONE;
    }
    Details details = latest.details();
    if (latest.guests() == 0) {
      return details == null ? Obstacle.NO_ROOM : details.obstacle();
    }
    double telling = TELLING * Math.max(LinkPrice.AMPLE, latest.price().value());
    Terms terms = details == null ? null : details.terms().get(home);
    if (terms != null && terms.surcharge() > telling) {
      return Obstacle.WORSE_OFF;
    }
    if (surcharge(nowUs) <= telling) {
      return Obstacle.NONE;
    }
    return desertedUs == NEVER ? lastFailure : Obstacle.DESERTED;
  }

  private boolean isAsked(long nowUs) {
    return nowUs - askedUs <= QUOTE_LIFE_US;
  }
}
