package com.lumendome.protocol;

import static com.lumendome.media.Grid.TILES;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.protocol.Hello.Need;
import com.lumendome.protocol.ViewerMessage.Ask;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.HeldTiles;
import com.lumendome.protocol.ViewerMessage.Played;
import com.lumendome.protocol.ViewerMessage.Report;
import com.lumendome.protocol.ViewerMessage.Rest;
import com.lumendome.protocol.ViewerMessage.Start;
import com.lumendome.protocol.ViewerMessage.Upload;
import com.lumendome.protocol.ViewerMessage.Want;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * The wire format of what a player sends. Decoding throws {@link BadInputException}.
 *
 * <pre>
 * hello     counter u64 | nonce u64 | need u8 | buffer u8 | playhead | link
 * bid       1 | number u32 | urgent u8 | playhead | link | max level u8 | yaw i16 | pitch i16
 *             | count u8 | windows
 * upload    2 | trace chunk
 * ask       3
 * start     4 | hello | abilities text
 * held      5 | segment u32 | 216 levels u8
 * want      6 | playhead | link
 * rest      7
 * report    8 | viewing u64 | number u32 | age u32 | flags u8 | total | confirmed
 * parts    10 | as a report | started u64 | count u16 | (from u32 | until u32)...
 *
 * playhead  epoch u32 | position u32 | wait i32 | base from u32
 * link      rate u32 | round trip u16 | received u64
 * window    start u32 | length u16 | mask 9 | a weight for each set bit
 * total     start-up u32 | played u32 | stalls u32 | stalled u32 | moves u32 | scored u32
 *             | quality u64
 * </pre>
 */
public final class ViewerCodec {
  /** The protocol's version is in this path. */
  public static final String PATH = "/v1/play";

  public static final int MAX_MESSAGE_BYTES = 4_096;

  private static final byte BID = 1;
  private static final byte UPLOAD = 2;
  private static final byte ASK = 3;
  private static final byte START = 4;
  private static final byte HELD_TILES = 5;
  private static final byte WANT = 6;
  private static final byte REST = 7;
  private static final byte REPORT = 8;
  private static final byte REPORT_WITH_PARTS = 10;
  private static final int REPORT_BYTES = 18 + 2 * 32;
  private static final int LEAVING = 1;
  private static final int AT_END = 2;
  private static final int MASK_BYTES = TILES / Byte.SIZE;
  private static final int STATE_BYTES = 16 + 14;
  private static final int HELLO_BYTES = 18 + STATE_BYTES;
  private static final List<Need> NEEDS = List.of(Need.NEWCOMER, Need.DISPLACED, Need.LAST_RESORT);

  private ViewerCodec() {}

  /** The path and query that open a connection. A ticket needs no escaping. */
  public static String target(String ticket, Hello hello) {
    String can = hello.abilities().isEmpty() ? "" : "&can=" + Ability.words(hello.abilities());
    return PATH + "?ticket=" + ticket + "&hello=" + encodeHello(hello) + can;
  }

  /** The same for one of the ticket's cameras. */
  public static String target(String ticket, int camera, Hello hello) {
    return target(ticket, hello) + (camera == 0 ? "" : "&camera=" + camera);
  }

  public static String encodeHello(Hello hello) {
    ByteBuffer out = putHello(ByteBuffer.allocate(HELLO_BYTES), hello);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.array());
  }

  public static Hello decodeHello(String base64Url) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(base64Url);
    } catch (IllegalArgumentException e) {
      throw new BadInputException("the hello is not base64url", e);
    }
    return Wire.readAll(ByteBuffer.wrap(bytes), ViewerCodec::hello);
  }

  public static byte[] encode(ViewerMessage message) {
    if (message instanceof Bid bid) {
      return encodeBid(bid);
    } else if (message instanceof HeldTiles held) {
      ByteBuffer out = ByteBuffer.allocate(5 + held.levels().length).put(HELD_TILES);
      return out.putInt(held.segment()).put(held.levels()).array();
    } else if (message instanceof Ask) {
      return new byte[] {ASK};
    } else if (message instanceof Rest) {
      return new byte[] {REST};
    } else if (message instanceof Want want) {
      ByteBuffer out = ByteBuffer.allocate(1 + STATE_BYTES).put(WANT);
      putState(out, want.playhead(), want.link());
      return out.array();
    } else if (message instanceof Start start) {
      return encodeStart(start.hello());
    } else if (message instanceof Report report) {
      return encodeReport(report);
    } else if (message instanceof Upload upload) {
      return ByteBuffer.allocate(1 + upload.chunk().length).put(UPLOAD).put(upload.chunk()).array();
    }
    throw new IllegalArgumentException("no wire format for " + message);
  }

  /** Reads all that remains in the buffer, and keeps no reference to it. */
  public static ViewerMessage decode(ByteBuffer message) {
    return Wire.readAll(
        message,
        in -> {
          byte type = in.get();
          return switch (type) {
            case BID -> bid(in);
            case UPLOAD -> upload(in);
            case HELD_TILES -> heldTiles(in);
            case ASK -> new Ask();
            case WANT -> new Want(playhead(in), link(in));
            case REPORT, REPORT_WITH_PARTS -> report(in, type == REPORT_WITH_PARTS);
            case REST -> new Rest();
            case START -> new Start(hello(in).with(Ability.parse(Wire.text(in))));
            default -> throw new BadInputException("message type " + type + " is not known");
          };
        });
  }

  private static ByteBuffer putHello(ByteBuffer out, Hello hello) {
    out.putLong(hello.counter()).putLong(hello.nonce());
    Wire.putChoice(out, NEEDS, hello.need());
    putState(out.put((byte) hello.bufferSegments()), hello.playhead(), hello.link());
    return out;
  }

  private static Hello hello(ByteBuffer in) {
    return new Hello(
        in.getLong(),
        in.getLong(),
        Wire.choice(in, NEEDS, "need"),
        Wire.u8(in),
        playhead(in),
        link(in));
  }

  private static byte[] encodeStart(Hello hello) {
    String words = Ability.words(hello.abilities());
    ByteBuffer out = ByteBuffer.allocate(3 + HELLO_BYTES + words.length());
    Wire.putText(putHello(out.put(START), hello), words);
    return out.array();
  }

  private static byte[] encodeBid(Bid bid) {
    ByteBuffer out =
        ByteBuffer.allocate(12 + STATE_BYTES + bid.windows().size() * (6 + MASK_BYTES + TILES));
    out.put(BID).putInt(bid.number()).put((byte) (bid.urgent() ? 1 : 0));
    putState(out, bid.playhead(), bid.link());
    out.put((byte) bid.maxLevel());
    out.putShort((short) Math.round(bid.pose().yawDeg() * 100));
    out.putShort((short) Math.round(bid.pose().pitchDeg() * 100));
    out.put((byte) bid.windows().size());
    for (Window window : bid.windows()) {
      int mask = out.putInt(window.startMs()).putChar((char) window.lengthMs()).position();
      out.putLong(0).put((byte) 0);
      for (int tile = 0; tile < TILES; tile++) {
        if (window.weights()[tile] != 0) {
          out.array()[mask + tile / Byte.SIZE] |= (byte) (1 << tile % Byte.SIZE);
          out.put(window.weights()[tile]);
        }
      }
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  private static Bid bid(ByteBuffer in) {
    return new Bid(
        Wire.inRange(in.getInt(), 1, Integer.MAX_VALUE, "bid number"),
        Wire.inRange(Wire.u8(in), 0, 1, "urgent flag") == 1,
        playhead(in),
        link(in),
        Wire.u8(in),
        new Pose(in.getShort() / 100.0, in.getShort() / 100.0),
        windows(in));
  }

  private static List<Window> windows(ByteBuffer in) {
    int count = Wire.inRange(Wire.u8(in), 0, Bid.MAX_WINDOWS, "number of windows");
    List<Window> windows = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      int startMs = in.getInt();
      int lengthMs = in.getChar();
      windows.add(new Window(startMs, lengthMs, weights(in)));
    }
    return windows;
  }

  /** Reads a mask, and the weight of each tile that it names. */
  private static byte[] weights(ByteBuffer in) {
    long first = Long.reverseBytes(in.getLong());
    long last = in.get() & 0xff;
    byte[] packed = new byte[Long.bitCount(first) + Long.bitCount(last)];
    in.get(packed);
    byte[] weights = new byte[TILES];
    int next = 0;
    for (long bits = first; bits != 0; bits &= bits - 1) {
      weights[Long.numberOfTrailingZeros(bits)] = weight(packed[next++]);
    }
    for (long bits = last; bits != 0; bits &= bits - 1) {
      weights[Long.SIZE + Long.numberOfTrailingZeros(bits)] = weight(packed[next++]);
    }
    return weights;
  }

  private static byte weight(byte read) {
    return (byte) Wire.inRange(read & 0xff, 1, 255, "weight");
  }

  private static HeldTiles heldTiles(ByteBuffer in) {
    int segment = Wire.inRange(in.getInt(), 0, Manifest.MAX_SEGMENTS, "segment");
    byte[] levels = new byte[HeldTiles.SEGMENTS * TILES];
    for (int i = 0; i < levels.length; i++) {
      levels[i] = (byte) Wire.inRange(Wire.u8(in), 0, Grid.TOP_LEVEL, "level");
    }
    return new HeldTiles(segment, levels);
  }

  private static byte[] encodeReport(Report report) {
    Played played = report.played();
    ByteBuffer out =
        played == null
            ? ByteBuffer.allocate(REPORT_BYTES).put(REPORT)
            : ByteBuffer.allocate(REPORT_BYTES + 10 + 8 * played.parts().size())
                .put(REPORT_WITH_PARTS);
    out.putLong(report.viewing());
    out.putInt(report.number()).putInt(report.ageMs());
    out.put((byte) ((report.leaving() ? LEAVING : 0) | (report.atEnd() ? AT_END : 0)));
    for (Experience it : List.of(report.total(), report.confirmed())) {
      out.putInt(it.startupMs()).putInt(it.playedMs()).putInt(it.stalls()).putInt(it.stalledMs());
      out.putInt(it.moves()).putInt(it.scoredMs()).putLong(it.quality());
    }
    if (played != null) {
      out.putLong(played.startedMs()).putChar((char) played.parts().size());
      for (PlayedParts.Span part : played.parts()) {
        out.putInt(part.fromMs()).putInt(part.untilMs());
      }
    }
    return out.array();
  }

  private static Report report(ByteBuffer in, boolean withParts) {
    long viewing = in.getLong();
    int number = Wire.inRange(in.getInt(), 1, Integer.MAX_VALUE, "report number");
    int ageMs = Wire.inRange(in.getInt(), 0, Integer.MAX_VALUE, "age");
    int flags = Wire.inRange(Wire.u8(in), 0, LEAVING | AT_END, "flags");
    return new Report(
        viewing,
        number,
        ageMs,
        (flags & LEAVING) != 0,
        (flags & AT_END) != 0,
        experience(in),
        experience(in),
        withParts ? played(in) : null);
  }

  private static Played played(ByteBuffer in) {
    long startedMs = in.getLong();
    int count = Wire.inRange(in.getChar(), 0, PlayedParts.MOST, "number of parts");
    List<PlayedParts.Span> parts = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      parts.add(new PlayedParts.Span(in.getInt(), in.getInt()));
    }
    return new Played(startedMs, parts);
  }

  private static Experience experience(ByteBuffer in) {
    return new Experience(
        in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getInt(), in.getLong());
  }

  private static Upload upload(ByteBuffer in) {
    byte[] chunk = Wire.rest(in);
    TraceChunk.decode(chunk); // throws if it is malformed
    return new Upload(chunk);
  }

  private static void putState(ByteBuffer out, Playhead playhead, LinkReport link) {
    out.putInt(playhead.epoch()).putInt(playhead.positionMs());
    out.putInt(playhead.waitMs()).putInt(playhead.baseFrom());
    out.putInt(link.bytesPerSecond()).putChar((char) link.roundTripMs());
    out.putLong(link.receivedBytes());
  }

  private static Playhead playhead(ByteBuffer in) {
    return new Playhead(in.getInt(), in.getInt(), in.getInt(), in.getInt());
  }

  private static LinkReport link(ByteBuffer in) {
    return new LinkReport(in.getInt(), in.getChar(), in.getLong());
  }
}
