package com.lumendome.edge.site.link;

import java.util.ArrayDeque;

/** When each part of a connection's bytes was sent, until the viewer has it. */
final class SendTimes {
  /** A part for each tick of 6 s. Past this, bytes join the part after them. */
  private static final int MAX_PARTS = 240;

  private record Part(long endsAtByte, long sentUs) {}

  private final ArrayDeque<Part> parts = new ArrayDeque<>(4);
  private long total;

  /** Takes the total that had been sent by a time. */
  void add(long sentBytes, long atUs) {
    if (sentBytes > total && parts.size() < MAX_PARTS) {
      total = sentBytes;
      parts.add(new Part(sentBytes, atUs));
    }
  }

  /** Takes the total that is left after the last bytes have been taken back. */
  void cutAt(long sentBytes) {
    total = Math.min(total, sentBytes);
    parts.removeIf(part -> part.endsAtByte > sentBytes);
  }

  void forgetUpTo(long receivedBytes) {
    while (!parts.isEmpty() && parts.getFirst().endsAtByte <= receivedBytes) {
      parts.removeFirst();
    }
  }

  /** The total that had been sent by a time, or 0 if the viewer has all of that. */
  long sentBy(long atUs) {
    long bytes = 0;
    for (Part part : parts) {
      if (part.sentUs > atUs) {
        break;
      }
      bytes = part.endsAtByte;
    }
    return bytes;
  }

  long oldestUs(long ifNoneUs) {
    return parts.isEmpty() ? ifNoneUs : parts.getFirst().sentUs;
  }
}
