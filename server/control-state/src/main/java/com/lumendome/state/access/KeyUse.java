package com.lumendome.state.access;

import com.lumendome.host.Json;

/**
 * What the cluster knows of the tickets of one key, or of one show.
 *
 * @param passSecret in hex; empty for a show, and until an origin has told it
 * @param lastExpiryS none of those tickets expires later, in seconds since 1970
 */
public record KeyUse(String passSecret, long lastExpiryS) {
  public static final KeyUse NONE = new KeyUse("", 0);

  public KeyUse {
    Json.requirePresent(passSecret);
  }

  /** Holds a number as an expiry long before 1970, for which no revocation is kept. */
  public static KeyUse noting(long number) {
    return new KeyUse("", Long.MIN_VALUE + number);
  }

  /** The number of a {@link #noting note}, or else 0. */
  public long noted() {
    return lastExpiryS < 0 ? lastExpiryS - Long.MIN_VALUE : 0;
  }

  KeyUse merge(KeyUse other) {
    return new KeyUse(
        passSecret.isEmpty() ? other.passSecret : passSecret,
        Math.max(lastExpiryS, other.lastExpiryS));
  }
}
