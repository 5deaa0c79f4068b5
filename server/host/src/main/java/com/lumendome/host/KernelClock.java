package com.lumendome.host;

/**
 * Converts the times and rates of sockets. A run with slowed clocks cannot slow the kernel's, and
 * says by how much the two differ. See journal/peak.md.
 */
public final class KernelClock {
  public static final String SLOWDOWN_PROPERTY = "lumen.slowdown";

  private static final double SLOWDOWN =
      Double.parseDouble(System.getProperty(SLOWDOWN_PROPERTY, "1"));

  private KernelClock() {}

  public static long ownDuration(long kernels) {
    return (long) (kernels / SLOWDOWN);
  }

  public static int kernelDuration(int own) {
    return (int) (own * SLOWDOWN);
  }

  public static double ownRate(long kernels) {
    return kernels * SLOWDOWN;
  }

  public static int kernelRate(int own) {
    return (int) (own / SLOWDOWN);
  }
}
