package com.lumendome.edge.site.link;

/** A balance that starts full, grows at a steady rate up to that, and may be overdrawn. */
public final class TokenBucket {
  private final double perSecond;
  private final double full;
  private double left;
  private long atUs;

  public TokenBucket(double perSecond, double full, long nowUs) {
    this.perSecond = perSecond;
    this.full = full;
    left = full;
    atUs = nowUs;
  }

  public void refill(long nowUs) {
    left = Math.min(full, left + perSecond * (nowUs - atUs) / 1e6);
    atUs = nowUs;
  }

  /** As of the last {@link #refill}. */
  public double left() {
    return left;
  }

  public void spend(double amount) {
    left -= amount;
  }

  /** Succeeds while a whole token is left, so a large amount passes and is paid off later. */
  public boolean take(double amount, long nowUs) {
    refill(nowUs);
    boolean allowed = left >= 1;
    if (allowed) {
      spend(amount);
    }
    return allowed;
  }
}
