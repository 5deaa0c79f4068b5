package com.lumendome.edge.cache;

import com.lumendome.edge.cache.machine.port.SlabPort;
import java.util.concurrent.Executor;

/** Lets the machine's tests use the real memory. */
public final class SlabsDoor {
  private SlabsDoor() {}

  public static SlabPort open(Executor afterReaders) {
    return new OffHeapSlabs(afterReaders);
  }
}
