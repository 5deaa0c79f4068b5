package com.lumendome.media.frames;

import static com.lumendome.media.frames.NalReader.require;

import com.lumendome.media.BadInputException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A frame of one slice, without the fields that say which pictures it refers to: it always refers
 * to the nearest on either side. See ITU-T H.264, section 7.3.3.
 *
 * @param type slice_type, as it is stored
 * @param reference whether later frames may refer to it
 * @param order pic_order_cnt_lsb, which is twice its place in its clip, wrapped around
 * @param tail the numbers from cabac_init_idc to the header's end
 * @param data all after the header, as it is stored
 */
public record H264Frame(
    H264Setup setup, int type, boolean reference, int order, List<Integer> tail, ByteBuffer data) {
  public static final int SLICE = 1;
  public static final int IDR_SLICE = 5;

  /** In a unit's header byte: later ones need it. */
  public static final int REFERENCE = 0x60;

  // A slice's type may have 5 added.
  private static final int P = 0;
  private static final int B = 1;
  private static final int I = 2;
  private static final int TYPES = 5;

  private static final int END_OF_CHANGES = 3;
  private static final int FREE_A_PICTURE = 1;

  /**
   * Throws {@link BadInputException} unless it is as docs/reference/video.md says.
   *
   * @param earlier that of the frame before it, if there is one
   */
  public static H264Frame read(ByteBuffer frame, @Nullable H264Setup earlier) {
    ByteBuffer unit = NalReader.afterStartCode(frame.slice());
    boolean key = new NalReader(unit).type() == H264Setup.SPS;
    H264Setup setup = key ? H264Setup.read(unit) : earlier;
    if (setup == null) {
      throw new BadInputException("a clip does not begin with a key frame");
    }
    unit = key ? NalReader.afterStartCode(NalReader.afterStartCode(unit)) : unit;
    boolean reference = (unit.get(0) & REFERENCE) != 0;
    NalReader in = new NalReader(unit);
    require(in.type() == (key ? IDR_SLICE : SLICE) && in.number() == 0);
    int type = in.number();
    int kind = type % TYPES;
    require(type < 2 * TYPES && (key ? kind == I : kind == P || kind == B) && in.number() == 0);
    require(kind == B ? setup.orderBits() > 0 : reference);
    in.bits(setup.frameNumBits());
    if (key) {
      in.number(); // idr_pic_id
    }
    int order = in.bits(setup.orderBits());
    // Temporal prediction of motion would depend on the pictures' order.
    require(kind != B || in.bits(1) == 1);
    List<Integer> tail = new ArrayList<>();
    if (key) {
      in.bits(2); // Its marking.
    } else {
      skipLists(in, kind == B ? 2 : 1);
      if (reference) {
        skipMarking(in);
      }
      take(in, 1, tail);
    }
    take(in, 2, tail); // slice_qp_delta and disable_deblocking_filter_idc
    take(in, tail.get(tail.size() - 1) == 1 ? 0 : 2, tail);
    return new H264Frame(setup, type, reference, order, tail, in.rest());
  }

  public boolean isKey() {
    return type % TYPES == I;
  }

  public boolean isB() {
    return type % TYPES == B;
  }

  /** How many frames later than another of its group, or of the one before, it is shown. */
  public int framesAfter(H264Frame other) {
    int unused = Integer.SIZE - setup.orderBits();
    return ((order - other.order) << unused >> unused) / 2;
  }

  private static void skipLists(NalReader in, int lists) {
    boolean overridden = in.bits(1) == 1;
    for (int list = 0; overridden && list < lists; list++) {
      require(in.number() == 0);
    }
    for (int list = 0; list < lists; list++) {
      boolean changed = in.bits(1) == 1;
      while (changed && in.number() != END_OF_CHANGES) {
        in.number();
      }
    }
  }

  private static void skipMarking(NalReader in) {
    if (in.bits(1) == 1) {
      for (int step = in.number(); step != 0; step = in.number()) {
        require(step == FREE_A_PICTURE);
        in.number();
      }
    }
  }

  private static void take(NalReader in, int count, List<Integer> numbers) {
    for (int i = 0; i < count; i++) {
      numbers.add(in.number());
    }
  }
}
