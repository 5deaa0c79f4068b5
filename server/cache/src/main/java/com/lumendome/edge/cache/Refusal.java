package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.Answer.Reason;

/** A source is alive, but does not give the part. */
public final class Refusal extends RuntimeException {
  final Reason reason;

  private Refusal(String cause, Reason reason) {
    super(cause, null, false, false);
    this.reason = reason;
  }

  /** There is no such part. */
  public static Refusal missing(String cause) {
    return new Refusal(cause, Reason.MISSING);
  }

  /** The part may exist, and a later try may get it. */
  public static Refusal unavailable(String cause) {
    return new Refusal(cause, Reason.REFUSED);
  }

  /** The source's link has no time for it. */
  public static Refusal crowdedOut(String cause) {
    return new Refusal(cause, Reason.CROWDED_OUT);
  }

  /** Whether a future failed because there is no such part. */
  public static boolean isMissing(Throwable failure) {
    return Failures.causeOf(failure) instanceof Refusal refusal && refusal.reason == Reason.MISSING;
  }
}
