package com.lumendome.edge.server.feeding;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.transport.pacing.Urgency;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;

/**
 * What sites say to each other of shows. The asker numbers its calls, and their answers interleave.
 *
 * <pre>
 * ask:     1 | call u32 | item u8 | show 32 | segment u32 | bytes u32 | n u8 | urgency n | bitmap of pieces
 * pending: 2 | call u32
 * chunk:   3 | call u32 | total u32 | offset u32 | bytes
 * refused: 4 | call u32 | reason u8 | cause
 * </pre>
 */
sealed interface FeedingMessage {
  /** Three times the largest pack. */
  int MAX_ANSWER_BYTES = 32 << 20;

  /** By their numbers. */
  List<Item> ITEMS =
      List.of(Item.PONG, Item.MANIFEST, Item.CATALOG, Item.INDEX, Item.BASE_LAYER, Item.TILES);

  int call();

  enum Item {
    PONG,
    MANIFEST,
    CATALOG,
    INDEX,
    BASE_LAYER,
    TILES
  }

  /** {@code pieces} and their {@code bytes} count only for tiles. */
  record Ask(
      int call, Item item, Digest show, int segment, int bytes, Urgency urgency, BitSet pieces)
      implements FeedingMessage {
    public Ask {
      if (item == Item.TILES
          && (pieces.nextSetBit(0) <= Pieces.BASE || pieces.length() > Pieces.IN_SEGMENT)) {
        throw new BadInputException("tiles have numbers from 1 to " + (Pieces.IN_SEGMENT - 1));
      }
      if (segment < 0 || bytes < 0 || bytes > MAX_ANSWER_BYTES) {
        throw new BadInputException("the segment or the length is out of range");
      }
    }

    byte[] encode() {
      byte[] stated = urgency.header().getBytes(UTF_8);
      byte[] bitmap = pieces.toByteArray();
      return begin(1, call, 10 + Digest.BYTES + stated.length + bitmap.length)
          .put((byte) ITEMS.indexOf(item))
          .put(show.toBytes())
          .putInt(segment)
          .putInt(bytes)
          .put((byte) stated.length)
          .put(stated)
          .put(bitmap)
          .array();
    }
  }

  /** The answer, or the rest of it, is still to come. */
  record Pending(int call) implements FeedingMessage {
    byte[] encode() {
      return begin(2, call, 0).array();
    }
  }

  record AnswerChunk(int call, int totalBytes, int offset, ByteBuffer bytes)
      implements FeedingMessage {
    public AnswerChunk {
      if (totalBytes > MAX_ANSWER_BYTES
          || offset < 0
          || (long) offset + bytes.remaining() > totalBytes) {
        throw new BadInputException("the chunk does not fit its answer");
      }
    }

    /** A message with room left for so many of the answer's bytes, at its end. */
    static byte[] blank(int call, int totalBytes, int offset, int length) {
      return begin(3, call, 8 + length).putInt(totalBytes).putInt(offset).array();
    }
  }

  record Declined(int call, Answer.Failed failure) implements FeedingMessage {
    /** By their numbers. Any other is the owner's own affair, and is sent as the first. */
    private static final List<Answer.Reason> REASONS =
        List.of(Answer.Reason.REFUSED, Answer.Reason.MISSING, Answer.Reason.CROWDED_OUT);

    byte[] encode() {
      byte[] cause = failure.cause().getBytes(UTF_8);
      byte reason = (byte) Math.max(0, REASONS.indexOf(failure.reason()));
      return begin(4, call, 1 + cause.length).put(reason).put(cause).array();
    }
  }

  /** Throws {@link BadInputException} if it is malformed, or of a later version. */
  static FeedingMessage decode(byte[] message) {
    ByteBuffer in = ByteBuffer.wrap(message);
    try {
      byte kind = in.get();
      int call = in.getInt();
      return switch (kind) {
        case 1 ->
            new Ask(
                call,
                ITEMS.get(in.get()),
                Digest.read(in),
                in.getInt(),
                in.getInt(),
                Urgency.parse(text(in, Byte.toUnsignedInt(in.get()))),
                BitSet.valueOf(in));
        case 2 -> new Pending(call);
        case 3 -> new AnswerChunk(call, in.getInt(), in.getInt(), in);
        case 4 ->
            new Declined(
                call, new Answer.Failed(Declined.REASONS.get(in.get()), text(in, in.remaining())));
        default -> throw new BadInputException("there is no message of kind " + kind);
      };
    } catch (BufferUnderflowException | IndexOutOfBoundsException malformed) {
      throw new BadInputException("the message is cut short, or has an unknown number");
    }
  }

  private static ByteBuffer begin(int kind, int call, int moreBytes) {
    return ByteBuffer.allocate(5 + moreBytes).put((byte) kind).putInt(call);
  }

  private static String text(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return new String(bytes, UTF_8);
  }
}
