package com.lumendome.cli.common;

/** What a command exits with. */
public final class ExitStatus {
  public static final int OK = 0;
  public static final int PROMISE_BROKEN = 1;
  public static final int BAD_INPUT = 2;
  public static final int FAILED = 3;

  private ExitStatus() {}
}
