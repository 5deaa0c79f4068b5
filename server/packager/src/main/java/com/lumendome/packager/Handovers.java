package com.lumendome.packager;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds a stream that stands in for the picture or the sound, as after a switch of encoders: it has
 * most of its packets where the file has none of theirs. The order in the file decides, since the
 * two may have clocks of their own.
 */
final class Handovers {
  /** Streams that run side by side take turns more often than this. */
  private static final double ALONE_S = 1.5;

  /** Not all, since ffmpeg holds a stream's last packets back until the end of the file. */
  private static final double MOST = 0.75;

  private static final class Other {
    final String type;
    long usedPackets;
    double seconds;
    double runSeconds;
    double aloneSeconds;

    Other(String type) {
      this.type = type;
    }

    double aloneWithRun() {
      return aloneSeconds + (runSeconds > ALONE_S ? runSeconds : 0);
    }
  }

  private final Map<String, Long> usedPacketsByType = new HashMap<>();
  private final Map<Integer, Other> others = new HashMap<>();

  /** Takes a packet of the picture or the sound. A type is {@code video} or the like. */
  void used(String type) {
    usedPacketsByType.merge(type, 1L, Long::sum);
  }

  void other(String type, int stream, double seconds) {
    Other other = others.computeIfAbsent(stream, _ -> new Other(type));
    long usedPackets = usedPacketsByType.getOrDefault(type, 0L);
    if (usedPackets != other.usedPackets) {
      other.aloneSeconds = other.aloneWithRun();
      other.runSeconds = 0;
      other.usedPackets = usedPackets;
    }
    other.runSeconds += seconds;
    other.seconds += seconds;
  }

  boolean any() {
    return others.values().stream()
        .filter(it -> usedPacketsByType.containsKey(it.type))
        .anyMatch(it -> it.aloneWithRun() > MOST * it.seconds);
  }
}
