package com.lumendome.player.decode;

import com.lumendome.media.BadInputException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Lets H.264 tiles of one size take turns in one stream. A tile's frame refers only to the one
 * before it, and a decoder keeps up to 16 reference pictures, so each slot gets one of those. Only
 * headers change, so every pixel is that of the tile decoded alone. The fields are those of ITU-T
 * H.264, section 7.3:
 *
 * <pre>
 * frame_num                  counts the stream's pictures, and not the tile's
 * ref_pic_list_modification  puts the slot's last picture first
 * dec_ref_pic_marking        frees that picture; and only the stream's first picture is an IDR
 * </pre>
 */
public final class H264Turns {
  public static final int SLOTS = 16;

  private static final int FRAME_NUM_BITS = 16;
  private static final int SLICE = 1;
  private static final int IDR_SLICE = 5;
  private static final int SPS = 7;
  private static final int PPS = 8;

  /** In a unit's header byte: it is needed by later ones. */
  private static final int REFERENCE = 0x60;

  private static final int HIGH_PROFILE = 100;
  private static final int LEVEL = 42;

  /** Sixteen of the largest tiles of two eyes are too many references for the other. */
  private static final int STEREO_LEVEL = 51;

  private static final byte[] START_CODE = {0, 0, 0, 1};

  private final int macroblocks;
  private final int eyes;

  /** By slot: the number of its last picture, or -1. */
  private final long[] lastPicture = new long[SLOTS];

  /** By slot: the length of frame_num in its tile. */
  private final int[] tileFrameNumBits = new int[SLOTS];

  private ByteBuffer pps = ByteBuffer.allocate(0);
  private long pictures;

  public H264Turns(int side, int eyes) {
    this.eyes = eyes;
    macroblocks = side / 16;
    Arrays.fill(lastPicture, -1);
  }

  /** Whether a slot has been idle for so long that this stream must give way to a new one. */
  public boolean isSpent() {
    return Arrays.stream(lastPicture)
        .anyMatch(last -> last >= 0 && pictures - last >= (1 << FRAME_NUM_BITS) - 1);
  }

  /**
   * The next access unit of the stream. A slot's frames must come in their tile's order, from its
   * first. Throws {@link BadInputException}, and leaves the stream whole, if the tile is not as
   * docs/reference/video.md says.
   */
  public ByteBuffer join(ByteBuffer frame, int slot) {
    ByteBuffer unit = afterStartCode(frame.slice());
    boolean first = type(unit) == SPS;
    if (first) {
      tileFrameNumBits[slot] = readSps(new NalReader(unit));
      unit = afterStartCode(unit);
      takePps(unit);
      unit = afterStartCode(unit);
    }
    require(type(unit) == (first ? IDR_SLICE : SLICE) && (first || lastPicture[slot] >= 0));
    NalReader in = new NalReader(unit);
    byte[] header = sliceHeader(in, first, slot);
    ByteBuffer data = in.rest();
    byte[] sps = pictures == 0 ? sps() : new byte[0];
    int setupBytes = pictures == 0 ? sps.length + START_CODE.length + pps.remaining() : 0;
    ByteBuffer out = ByteBuffer.allocate(setupBytes + header.length + data.remaining());
    if (pictures == 0) {
      out.put(sps).put(START_CODE).put(pps.duplicate());
    }
    lastPicture[slot] = pictures++;
    return ByteBuffer.wrap(out.put(header).put(data).array());
  }

  /** Neither header ends in a zero byte, so the data after it needs no new escapes. */
  private byte[] sliceHeader(NalReader in, boolean first, int slot) {
    NalWriter out = new NalWriter(REFERENCE | (pictures == 0 ? IDR_SLICE : SLICE));
    out.numbers(in.number(), in.number(), in.number()); // first_mb, slice_type, PPS id
    in.bits(tileFrameNumBits[slot]);
    out.bits(FRAME_NUM_BITS, (int) pictures);
    int back = (int) (pictures - lastPicture[slot] - 1);
    if (first) {
      in.number(); // idr_pic_id
      in.bits(2); // An IDR's marking.
    } else {
      // One reference, in the usual list, with the usual marking.
      require((in.bits(1) == 0 || in.number() == 0) && in.bits(2) == 0);
      out.bits(1, 1).numbers(0).bits(1, 1).numbers(0, back, 3);
    }
    if (pictures == 0) {
      out.numbers(0).bits(2, 0);
    } else if (lastPicture[slot] < 0) {
      out.bits(1, 0);
    } else {
      out.bits(1, 1).numbers(1, back, 0);
    }
    if (!first) {
      out.numbers(in.number()); // cabac_init_idc
    }
    out.numbers(in.number()); // slice_qp_delta
    int deblocking = in.number();
    out.numbers(deblocking);
    if (deblocking != 1) {
      out.numbers(in.number(), in.number());
    }
    return out.finish(1);
  }

  private byte[] sps() {
    NalWriter out =
        new NalWriter(REFERENCE | SPS)
            .bits(8, HIGH_PROFILE)
            .bits(8, 0)
            .bits(8, eyes == 1 ? LEVEL : STEREO_LEVEL);
    out.numbers(0, 1, 0, 0).bits(2, 0); // Id 0, 4:2:0, 8 bits, no scaling matrices.
    out.numbers(FRAME_NUM_BITS - 4, 2, SLOTS).bits(1, 0); // Pictures are shown as they come.
    out.numbers(macroblocks - 1, eyes * macroblocks - 1)
        .bits(4, 0b1101); // Frames, no crop, with a VUI.
    out.bits(3, 0b001).bits(5, 0b10101).bits(24, 0x010101); // BT.709, in limited range.
    out.bits(5, 0).bits(2, 0b11).numbers(0, 0, 15, 15, 0, SLOTS); // No picture is held back.
    return out.bits(1, 1).finish(0);
  }

  /** Returns the length of frame_num. */
  private int readSps(NalReader in) {
    require(in.bits(8) == HIGH_PROFILE);
    in.bits(16);
    require(areNext(in, 0, 1, 0, 0) && in.bits(2) == 0);
    int frameNumBits = in.number() + 4;
    require(frameNumBits <= FRAME_NUM_BITS && in.number() == 2 && in.number() <= 1);
    in.bits(1);
    require(areNext(in, macroblocks - 1, eyes * macroblocks - 1) && in.bits(1) == 1);
    return frameNumBits;
  }

  private void takePps(ByteBuffer unit) {
    NalReader in = new NalReader(unit);
    // CABAC, one slice group, one reference, and no weights.
    require(type(unit) == PPS && areNext(in, 0, 0) && in.bits(2) == 0b10);
    require(areNext(in, 0, 0, 0) && in.bits(3) == 0);
    int end = unit.limit() - afterStartCode(unit).limit() - 1;
    while (unit.get(end - 1) == 0) {
      end--;
    }
    ByteBuffer own = unit.duplicate();
    ((Buffer) own).limit(end); // Android has only Buffer's methods.
    require(pictures == 0 || own.equals(pps));
    pps = own;
  }

  /** The next unit and all that follows it, from index 0. */
  private static ByteBuffer afterStartCode(ByteBuffer bytes) {
    int at = 3;
    while (at < bytes.limit()
        && (bytes.get(at - 1) != 1 || bytes.get(at - 2) != 0 || bytes.get(at - 3) != 0)) {
      at++;
    }
    require(at < bytes.limit());
    ByteBuffer rest = bytes.duplicate();
    ((Buffer) rest).position(at);
    return rest.slice();
  }

  private static boolean areNext(NalReader in, int... numbers) {
    return Arrays.stream(numbers).allMatch(number -> in.number() == number);
  }

  private static int type(ByteBuffer unit) {
    return unit.get(0) & 0x1f;
  }

  private static void require(boolean holds) {
    if (!holds) {
      throw new BadInputException("a tile is not H.264 with one reference picture, of its size");
    }
  }
}
