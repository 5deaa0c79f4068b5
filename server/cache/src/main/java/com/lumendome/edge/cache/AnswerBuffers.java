package com.lumendome.edge.cache;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Heap buffers for what sources send, in four sizes to each doubling. At a gigabyte a second, new
 * ones would keep the collector running. One that is never given back is ordinary garbage, so only
 * who knows that it is the last user gives one back. Any thread may call it.
 */
final class AnswerBuffers {
  /** No more are ever made than are in use at once, which the fetches' window bounds. */
  private static final long MOST_FREE_BYTES = Runtime.getRuntime().maxMemory() / 5;

  private static final int LEAST_STEP_BYTES = 1_024;

  private final Map<Integer, Deque<byte[]>> freeByLength = new HashMap<>();

  /** Whether each array that was made here is in use. Arrays are equal only to themselves. */
  @SuppressWarnings("UndefinedEquals")
  private final Map<byte[], Boolean> inUse = new WeakHashMap<>();

  private long freeBytes;

  synchronized ByteBuffer take(int length) {
    int step = Math.max(LEAST_STEP_BYTES, Integer.highestOneBit(length) / 4);
    int capacity = Math.ceilDiv(length, step) * step;
    byte[] array = free(capacity).poll();
    if (array == null) {
      array = new byte[capacity];
    } else {
      freeBytes -= capacity;
    }
    inUse.put(array, true);
    return ByteBuffer.wrap(array, 0, length);
  }

  /** Takes back the whole buffer that these bytes are a part of, if it is from here. */
  @SuppressWarnings("ByteBufferBackingArray")
  synchronized void giveBack(ByteBuffer bytes) {
    byte[] array = bytes.array();
    if (inUse.replace(array, true, false) && freeBytes + array.length <= MOST_FREE_BYTES) {
      free(array.length).push(array);
      freeBytes += array.length;
    }
  }

  private Deque<byte[]> free(int capacity) {
    return freeByLength.computeIfAbsent(capacity, _ -> new ArrayDeque<>());
  }
}
