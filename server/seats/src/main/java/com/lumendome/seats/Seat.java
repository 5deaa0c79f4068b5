package com.lumendome.seats;

import java.util.Arrays;

/**
 * One connection's claim to a viewer's seat: the site's exclusive right to issue grants to that
 * viewer. Use it on the thread that drives its {@link SeatKeeper}.
 */
public final class Seat {
  static final long NEVER = Long.MAX_VALUE;

  /** A claim is watched for 1 s after its player has died, and a backlog takes a moment more. */
  private static final long RIVAL_PROVEN_US = 1_500_000;

  /** Three of a site's lists of claims are missing after this. */
  private static final long RIVAL_FORGOTTEN_US = 800_000;

  final long key;
  final long counter;
  final long nonce;

  final Majority yeses;

  /** When to ask ahead of the next renewal. */
  long askAtUs = NEVER;

  /** When it was claimed. */
  long claimedAtUs;

  final GroupClient group;
  private final SeatKeeper keeper;
  private boolean renewing = true;
  private long winner = -1;
  private long winnerForgottenUs = NEVER;
  private long rankedUntilUs = NEVER;

  /** Since when each registrar has named a newer connection in all its answers. */
  private final long[] outrankedSinceUs;

  /**
   * Since when other sites have named a newer connection without a break, and when they last did.
   */
  private long rivalSinceUs;

  private long rivalHeardUs = Long.MIN_VALUE / 2;

  private boolean outlasted;

  Seat(long key, long counter, long nonce, Majority yeses, GroupClient group, SeatKeeper keeper) {
    this.key = key;
    this.counter = counter;
    this.nonce = nonce;
    this.yeses = yeses;
    this.group = group;
    this.keeper = keeper;
    outrankedSinceUs = new long[group.members()];
    Arrays.fill(outrankedSinceUs, NEVER);
  }

  /** Whether no other site can hold this viewer's seat at any time in the span. */
  public boolean covers(long fromUs, long untilUs) {
    return renewing && yeses.covers(fromUs, untilUs) && keeper.mayGrant(fromUs, untilUs);
  }

  /**
   * The counter of the viewer's newer connection, or -1 if none is known. If that connection is to
   * another site and ends, this claim wins the seat back and the answer returns to -1. A newer
   * connection to this site ends this claim for good.
   */
  public long supersededBy() {
    return winner;
  }

  /**
   * Whether that connection has renewed its claim since it won. Until then, the claim may be one
   * that was held up on its way, of a player that is gone.
   */
  public boolean isOutlasted() {
    return outlasted;
  }

  /**
   * Says until when the viewer is known to be watching. From then on the claim carries the counter
   * 0, so it keeps or wins the seat only while no watched connection wants it.
   */
  public void watchedUntil(long untilUs) {
    rankedUntilUs = untilUs;
  }

  long rank(long nowUs) {
    return nowUs < rankedUntilUs ? counter : 0;
  }

  /**
   * Whether the registrars that this seat needs have given no majority of answers for a lease, or
   * nobody vouches for the site's list of them.
   */
  public boolean unreachable(long nowUs) {
    return group.unreachable(nowUs) || keeper.lacksVoucher(nowUs);
  }

  boolean isWatched(long nowUs) {
    return renewing && rank(nowUs) > 0;
  }

  boolean renewing() {
    return renewing;
  }

  void stopRenewing() {
    renewing = false;
  }

  boolean newerThan(Seat other) {
    return counter != other.counter ? counter > other.counter : nonce > other.nonce;
  }

  void supersede(long winningCounter, long forgottenUs) {
    winner = winningCounter;
    winnerForgottenUs = forgottenUs;
    outlasted &= winningCounter >= 0;
  }

  /** Takes a refusal that proves a renewal if the registrar's first came before {@code sinceUs}. */
  void outranked(int member, long sinceUs, long nowUs) {
    outlasted |= outrankedSinceUs[member] < sinceUs;
    outrankedSinceUs[member] = Math.min(outrankedSinceUs[member], nowUs);
  }

  /** Takes another site's word that it has a newer connection, which is watched. */
  void outrankedAtSite(long winningCounter, long nowUs) {
    rivalSinceUs = nowUs - rivalHeardUs > RIVAL_FORGOTTEN_US ? nowUs : rivalSinceUs;
    rivalHeardUs = nowUs;
    if (nowUs - rivalSinceUs >= RIVAL_PROVEN_US) {
      supersede(winningCounter, nowUs + RIVAL_FORGOTTEN_US);
      outlasted = true;
    }
  }

  void notOutranked(int member) {
    outrankedSinceUs[member] = NEVER;
  }

  void forgetOldWinner(long nowUs) {
    if (nowUs >= winnerForgottenUs) {
      supersede(-1, NEVER);
    }
  }
}
