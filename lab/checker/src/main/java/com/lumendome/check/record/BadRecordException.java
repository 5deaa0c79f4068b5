package com.lumendome.check.record;

/** A record that cannot be judged: missing, empty or malformed. The message names the place. */
public final class BadRecordException extends RuntimeException {
  public BadRecordException(String message) {
    super(message);
  }

  public BadRecordException(String message, Throwable cause) {
    super(message, cause);
  }
}
