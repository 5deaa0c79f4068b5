package com.lumendome.control;

/** No majority of the control log's members answered in time. */
public final class LogUnavailableException extends RuntimeException {
  public LogUnavailableException(String why) {
    super(why);
  }
}
