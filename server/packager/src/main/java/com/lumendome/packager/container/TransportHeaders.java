package com.lumendome.packager.container;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Reads a transport stream's own headers (ISO/IEC 13818-1, 2.4.3 and 2.4.4) for what ffprobe does
 * not tell: it keeps each stream's first codec, and lists nothing of a program that begins late.
 *
 * <pre>
 * packet:       0x47 | error 1, start 1, - 1, PID 13 | - 2, has filler 1, - 5 | [n, filler] | payload
 * picture:      0x00 0x00 0x01 0xE- | - 24 | has PTS 1, has DTS 1, - 14 | [PTS 40] | [DTS 40]
 * program map:  n, - n bytes | 0x02 | - 4, length 12 | - 60, n 12, - n bytes | streams | CRC 32
 * its streams:  type 8 | - 3, PID 13 | - 4, n 12, - n bytes
 * </pre>
 */
public final class TransportHeaders {
  private static final int PACKET_BYTES = 188;
  private static final int BLU_RAY_BYTES = 192;
  private static final int LAST_PACKETS = 3;

  /** Blu-ray adds 4 bytes to each packet, and some receivers 16. */
  private static final List<Integer> SPACINGS = List.of(PACKET_BYTES, BLU_RAY_BYTES, 204);

  private static final byte SYNC = 0x47;
  private static final double TICKS_A_SECOND = 90_000;

  /** One decoder reads both kinds of MPEG video, both of MPEG sound, and all of AC-3. */
  private static final Map<Integer, Integer> SAME_CODEC = Map.of(1, 2, 3, 4, 0x81, 6, 0x87, 6);

  private final int picturePid;
  private final List<Integer> usedPids;
  private final Map<Integer, Integer> codecs = new HashMap<>();
  private final Handovers pictureHandovers = new Handovers();

  private TransportHeaders(Tracks tracks) {
    picturePid = pid(tracks.picture());
    usedPids = tracks.used().stream().map(TransportHeaders::pid).toList();
  }

  /**
   * Refuses a file that is cut short, whose picture moves to another stream, or in which a codec
   * changes.
   */
  public static void check(Path file, Tracks tracks) throws IOException {
    TransportHeaders headers = new TransportHeaders(tracks);
    ByteBuffer bytes = ByteBuffer.allocate(1 << 20);
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(bytes) >= 0) {
        for (bytes.flip(); bytes.remaining() > SPACINGS.getLast(); ) {
          int at = bytes.position();
          boolean isPacket =
              bytes.get(at) == SYNC && SPACINGS.stream().anyMatch(n -> bytes.get(at + n) == SYNC);
          if (isPacket) {
            headers.take(bytes.slice(at, PACKET_BYTES));
          }
          bytes.position(at + (isPacket ? PACKET_BYTES : 1));
        }
        bytes.compact();
      }
      requireWholeEnd(channel);
    }
    headers.pictureHandovers.requireNone();
  }

  /** It states no length, but recorders write whole packets, and a copy breaks off anywhere. */
  private static void requireWholeEnd(FileChannel channel) throws IOException {
    int length = (int) Math.min(channel.size(), LAST_PACKETS * SPACINGS.getLast());
    ByteBuffer end = FileRange.read(channel, channel.size() - length, length).clear();
    for (int spacing : SPACINGS) {
      // Only Blu-ray's added bytes come before the packet.
      int last = length - (spacing == BLU_RAY_BYTES ? PACKET_BYTES : spacing);
      if (IntStream.range(0, LAST_PACKETS)
          .map(back -> last - back * spacing)
          .allMatch(at -> at >= 0 && end.get(at) == SYNC)) {
        return;
      }
    }
    throw new BadInputException(
        "it is cut short: it does not end with a whole packet; copy it again, or if the recording"
            + " did end there, mend it with 'ffmpeg -i FILM -map 0 -c copy whole.ts'");
  }

  private static int pid(JsonNode stream) {
    return Integer.decode(stream.path("id").asString("-1"));
  }

  private void take(ByteBuffer packet) {
    int at = (packet.get(3) & 0x20) == 0 ? 4 : 5 + (packet.get(4) & 0xFF);
    boolean intactStart = (packet.get(1) & 0xC0) == 0x40;
    if (!intactStart || at > PACKET_BYTES - 19) {
      return;
    }
    ByteBuffer payload = packet.slice(at, PACKET_BYTES - at);
    int pid = packet.getShort(1) & 0x1FFF;
    if ((payload.getInt(0) & ~0xF) != 0x1E0) {
      takeIfProgramMap(payload);
    } else if (pid == picturePid) {
      pictureHandovers.used();
    } else if ((payload.get(7) & 0x80) != 0) {
      pictureHandovers.other(pid, seconds(payload, (payload.get(7) & 0x40) == 0 ? 9 : 14));
    }
  }

  /** 33 bits, in groups of 3, 15 and 15 that each end with a marker bit. */
  private static double seconds(ByteBuffer bytes, int at) {
    long ticks =
        (bytes.get(at) & 0x0EL) << 29
            | (bytes.getShort(at + 1) & 0xFFFEL) << 14
            | (bytes.getShort(at + 3) & 0xFFFEL) >> 1;
    return ticks / TICKS_A_SECOND;
  }

  /** A map of more than one packet, which takes dozens of streams, is passed over. */
  private void takeIfProgramMap(ByteBuffer payload) {
    int start = 1 + (payload.get(0) & 0xFF);
    if (start + 16 > payload.limit() || payload.get(start) != 2) {
      return;
    }
    int end = afterLength(payload, start + 1);
    if (end > payload.limit() || !passesCrc(payload.slice(start, end - start))) {
      return;
    }
    for (int at = afterLength(payload, start + 10);
        at + 9 <= end;
        at = afterLength(payload, at + 3)) {
      int pid = payload.getShort(at + 1) & 0x1FFF;
      int type = payload.get(at) & 0xFF;
      int codec = SAME_CODEC.getOrDefault(type, type);
      if (usedPids.contains(pid) && codecs.computeIfAbsent(pid, _ -> codec) != codec) {
        throw new BadInputException(
            "the codec of its picture or sound changes midway, as when recordings are joined;"
                + " export each part alone, and join those");
      }
    }
  }

  /** Where the bytes end that a length of 12 bits counts. */
  private static int afterLength(ByteBuffer bytes, int at) {
    return at + 2 + (bytes.getShort(at) & 0xFFF);
  }

  /** Unlike the JDK's CRC-32, this one takes the highest bit first. */
  private static boolean passesCrc(ByteBuffer section) {
    int crc = -1;
    while (section.hasRemaining()) {
      crc ^= section.get() << 24;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = (crc << 1) ^ (crc < 0 ? 0x04C1_1DB7 : 0);
      }
    }
    return crc == 0;
  }
}
