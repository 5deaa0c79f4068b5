package com.lumendome.media.frames;

import static com.lumendome.media.frames.NalReader.require;

import java.nio.Buffer;
import java.nio.ByteBuffer;

/**
 * What a key frame's parameter sets say. See ITU-T H.264, section 7.3.2.
 *
 * @param width in pixels, as is the height
 * @param frameNumBits the length of frame_num
 * @param orderBits the length of pic_order_cnt_lsb, or 0 if frames have none
 * @param pps the whole unit, without its start code
 */
public record H264Setup(int width, int height, int frameNumBits, int orderBits, ByteBuffer pps) {
  public static final int HIGH_PROFILE = 100;
  public static final int SPS = 7;

  private static final int PPS = 8;
  private static final int MOST_BITS = 16;

  /** {@code units} begins with the SPS, and goes on with the PPS and a slice. */
  static H264Setup read(ByteBuffer units) {
    NalReader sps = new NalReader(units);
    require(sps.bits(8) == HIGH_PROFILE);
    sps.bits(16);
    require(sps.areNext(0, 1, 0, 0) && sps.bits(2) == 0); // Id 0, 4:2:0, 8 bits, no matrices.
    int frameNumBits = sps.number() + 4;
    int orderType = sps.number();
    int orderBits = orderType == 0 ? sps.number() + 4 : 0;
    require(frameNumBits <= MOST_BITS && orderBits <= MOST_BITS && orderType != 1);
    sps.number(); // max_num_ref_frames
    sps.bits(1);
    int width = 16 * (sps.number() + 1);
    int height = 16 * (sps.number() + 1);
    require(sps.bits(2) == 0b11); // Whole frames, and direct_8x8_inference.

    ByteBuffer unit = NalReader.afterStartCode(units);
    NalReader pps = new NalReader(unit);
    // CABAC, one slice group, and one reference in each list.
    require(pps.type() == PPS && pps.areNext(0, 0) && pps.bits(2) == 0b10 && pps.areNext(0, 0, 0));
    require(pps.bits(3) == 0); // No weights.
    int end = unit.limit() - NalReader.afterStartCode(unit).limit() - 1;
    while (unit.get(end - 1) == 0) {
      end--;
    }
    ByteBuffer own = unit.duplicate();
    ((Buffer) own).limit(end); // Android has only Buffer's methods.
    return new H264Setup(width, height, frameNumBits, orderBits, own);
  }
}
