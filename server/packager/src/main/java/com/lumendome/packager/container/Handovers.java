package com.lumendome.packager.container;

import com.lumendome.media.BadInputException;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds a stream that stands in for the picture, or for the sound, as after a switch of encoders:
 * it has most of its packets where the file has none of theirs. The order in the file decides,
 * since the two may have clocks of their own.
 */
final class Handovers {
  /** Streams that run side by side take turns more often than this. */
  private static final double ALONE_S = 1.5;

  /** Not all, since ffmpeg holds a stream's last packets back until the end of the file. */
  private static final double MOST = 0.75;

  /** A longer step from one packet to the next is a gap, and counts for no more. */
  private static final double LONGEST_PACKET_S = 1;

  private static final class Other {
    double lastS;
    long usedPackets;
    double seconds;
    double runSeconds;
    double aloneSeconds;

    Other(double firstS) {
      lastS = firstS;
    }

    double aloneWithRun() {
      return aloneSeconds + (runSeconds > ALONE_S ? runSeconds : 0);
    }
  }

  private final Map<Integer, Other> others = new HashMap<>();
  private long usedPackets;

  /** Takes a packet of the stream that is in use. */
  void used() {
    usedPackets++;
  }

  /** Takes a packet of another stream of that type, with the time at which it is decoded. */
  void other(int stream, double decodedS) {
    Other other = others.computeIfAbsent(stream, _ -> new Other(decodedS));
    if (usedPackets != other.usedPackets) {
      other.aloneSeconds = other.aloneWithRun();
      other.runSeconds = 0;
      other.usedPackets = usedPackets;
    }
    double seconds = Math.clamp(decodedS - other.lastS, 0, LONGEST_PACKET_S);
    other.lastS = decodedS;
    other.runSeconds += seconds;
    other.seconds += seconds;
  }

  void requireNone() {
    if (usedPackets > 0
        && others.values().stream().anyMatch(it -> it.aloneWithRun() > MOST * it.seconds)) {
      throw new BadInputException(
          "its picture or sound moves to another stream midway, as when recordings are joined;"
              + " export it with one stream for each");
    }
  }
}
