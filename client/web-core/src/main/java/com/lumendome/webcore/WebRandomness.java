package com.lumendome.webcore;

import com.lumendome.player.Randomness;
import org.teavm.jso.JSBody;

/** The browser's random numbers. Those that name a viewing or a hello are the secure ones. */
final class WebRandomness implements Randomness {
  @Override
  public long nextLong() {
    return (long) secureInt() << Integer.SIZE | (secureInt() & 0xffff_ffffL);
  }

  @Override
  public long nextLong(long least, long bound) {
    return least + (long) (nextDouble() * (double) (bound - least));
  }

  @Override
  public int nextInt(int least, int bound) {
    return (int) nextLong(least, bound);
  }

  @Override
  public double nextDouble() {
    return Math.random();
  }

  @JSBody(script = "return crypto.getRandomValues(new Int32Array(1))[0];")
  private static native int secureInt();
}
