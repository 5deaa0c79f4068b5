package com.lumendome.edge.viewings;

/** Holds one viewer to one viewer's weight in the metrics and the records, whatever it claims. */
final class ReportAllowance {
  /** A player may bring so much unconfirmed time along, as from an outage. */
  private static final long BACKLOG_US = 300_000_000;

  /** Nobody opens shows so often, but a program could push the others' records out. */
  private static final long RECORD_US = 1_000_000;

  /** A viewer may begin so many records at once, and then one each {@link #RECORD_US}. */
  static final int RECORDS_AT_ONCE = 300;

  private static final long RECORDS_US = RECORDS_AT_ONCE * RECORD_US;

  // Each is the moment up to which the allowance has been used.
  private long timeUsedUs = Long.MIN_VALUE / 2;
  private long recordsUsedUs = Long.MIN_VALUE / 2;

  /** The share of the claimed time that can be believed, from 0 to 1. */
  synchronized double takeTime(long claimedMs, long nowUs) {
    long fromUs = Math.max(timeUsedUs, nowUs - BACKLOG_US);
    long givenUs = Math.clamp(nowUs - fromUs, 0, claimedMs * 1_000);
    timeUsedUs = fromUs + givenUs;
    return claimedMs == 0 ? 1 : givenUs / (claimedMs * 1e3);
  }

  synchronized boolean takeRecord(long nowUs) {
    long untilUs = Math.max(recordsUsedUs, nowUs - RECORDS_US) + RECORD_US;
    recordsUsedUs = untilUs <= nowUs ? untilUs : recordsUsedUs;
    return untilUs <= nowUs;
  }

  /** Whether it is as good as new, and so can be forgotten. */
  synchronized boolean isWhole(long nowUs) {
    return timeUsedUs <= nowUs - BACKLOG_US && recordsUsedUs <= nowUs - RECORDS_US;
  }
}
