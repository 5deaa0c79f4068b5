package com.lumendome.transport.http;

/** A status other than success, with its one-line cause. Handlers throw it, and so do clients. */
public final class HttpError extends RuntimeException {
  private final int status;

  public HttpError(int status, String cause) {
    super(cause);
    this.status = status;
  }

  public int status() {
    return status;
  }
}
