package com.lumendome.lab.sim.engine;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * The chance that one node's messages meet. It follows from each one's receiver, kind and moment,
 * so a change that adds a message leaves the delays and losses of all others as they were.
 */
public final class MessageChance {

  private final long seed;

  /** Of the present moment, in which a node may send another several of one kind. */
  private final Map<Long, SplittableRandom> streams = new HashMap<>();

  private long atUs;

  public MessageChance(long seed) {
    this.seed = seed;
  }

  /** A message's first byte tells which part of the node it is for. */
  public RandomGenerator of(String receiver, byte[] message, long nowUs) {
    if (nowUs != atUs) {
      atUs = nowUs;
      streams.clear();
    }
    long path = (long) receiver.hashCode() << Byte.SIZE | Byte.toUnsignedInt(message[0]);
    return streams.computeIfAbsent(
        path, _ -> new SplittableRandom(new SplittableRandom(seed + path).nextLong() + nowUs));
  }
}
