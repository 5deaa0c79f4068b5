package com.lumendome.traces;

/**
 * When to check a cached copy again. The wait doubles while nothing changes, so a show's first
 * traces reach its maps in seconds, and a settled catalogue costs almost nothing.
 */
public final class Freshness {
  private static final long MIN_WAIT_US = 1_000_000;
  private static final long MAX_WAIT_US = 60_000_000;

  /** A copy that nobody could confirm for this long is dropped: it may hold deleted traces. */
  private static final long EXPIRY_US = 2 * MAX_WAIT_US;

  private boolean checked;
  private long checkedUs;
  private long waitUs = MIN_WAIT_US;

  public void checked(boolean changed, long nowUs) {
    waitUs = changed ? MIN_WAIT_US : Math.min(2 * waitUs, MAX_WAIT_US);
    checked = true;
    checkedUs = nowUs;
  }

  boolean checkedAfter(long atUs) {
    return checked && checkedUs > atUs;
  }

  public boolean due(long nowUs) {
    return nowUs >= dueUs();
  }

  long dueUs() {
    return checked ? checkedUs + waitUs : Long.MIN_VALUE;
  }

  public boolean usable(long nowUs) {
    return checked && nowUs - checkedUs < EXPIRY_US;
  }
}
