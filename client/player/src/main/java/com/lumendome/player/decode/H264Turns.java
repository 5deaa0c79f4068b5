package com.lumendome.player.decode;

import static com.lumendome.media.frames.H264Frame.IDR_SLICE;
import static com.lumendome.media.frames.H264Frame.REFERENCE;
import static com.lumendome.media.frames.H264Frame.SLICE;

import com.lumendome.media.BadInputException;
import com.lumendome.media.frames.H264Frame;
import com.lumendome.media.frames.H264Setup;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets H.264 clips of one size take turns in one stream. A decoder keeps up to 16 reference
 * pictures. Between its turns a clip needs only its last P frame, so each slot gets one of them. A
 * turn is one group, whose B frames need two more. Only headers change, so every pixel is that of
 * the clip decoded alone. The fields are those of ITU-T H.264, section 7.3:
 *
 * <pre>
 * frame_num                  counts the stream's references, and not the clip's
 * pic_order_cnt_lsb          counts its pictures as they come, so that none is held back
 * ref_pic_list_modification  names the picture before, and for a B frame the one after
 * dec_ref_pic_marking        frees those of the last turn; only the first picture is an IDR
 * </pre>
 */
public final class H264Turns {
  private static final int MOST_REFERENCES = 16;
  private static final int FOR_B_FRAMES = 2;
  private static final int COUNTER_BITS = 16;
  private static final int LEVEL = 42;

  /** That level's room for references. The largest tiles of two eyes need a higher one. */
  private static final int LEVEL_PIXELS = 34_816 * 256;

  private static final int HIGHER_LEVEL = 51;
  private static final byte[] START_CODE = {0, 0, 0, 1};

  private final int width;
  private final int height;
  private final boolean bFrames;

  /** By slot: its last key or P frame. */
  private final @Nullable Picture[] latest;

  /** Of the last turn: its slot, the picture before its group, and the B frame in its middle. */
  private int turn = -1;

  private @Nullable Picture before;
  private @Nullable Picture middle;

  private @Nullable ByteBuffer pps;

  // Only their lowest bits are used, so they may overflow.
  private int references;
  private int pictures;

  private record Picture(H264Frame frame, int number) {}

  /** The size is in pixels, and the slots are at most {@link #mostSlots}. */
  public H264Turns(int width, int height, int slots, boolean bFrames) {
    this.width = width;
    this.height = height;
    this.bFrames = bFrames;
    latest = new Picture[slots];
  }

  public static int mostSlots(boolean bFrames) {
    return MOST_REFERENCES - (bFrames ? FOR_B_FRAMES : 0);
  }

  /** Whether a slot has been idle for so long that this stream must give way to a new one. */
  public boolean isSpent() {
    for (Picture each : latest) {
      if (each != null && references - each.number >= (1 << COUNTER_BITS) - 1 - spare()) {
        return true;
      }
    }
    return false;
  }

  /**
   * The next access unit of the stream. A slot's frames must come in their clip's order, from a key
   * frame, and a group's with no other between. B frames that no later one needs may be left out.
   * Throws {@link BadInputException}, and leaves the stream whole, if the clip is not as
   * docs/reference/video.md says.
   */
  public ByteBuffer join(ByteBuffer bytes, int slot) {
    Picture last = latest[slot];
    H264Frame frame = H264Frame.read(bytes, last == null ? null : last.frame.setup());
    H264Setup setup = frame.setup();
    require(setup.width() == width && setup.height() == height, "it has another size");
    require(!frame.isKey() || pps == null || pps.equals(setup.pps()), "it has another PPS");
    List<Picture> used = new ArrayList<>();
    List<Picture> freed = new ArrayList<>();
    Picture own = new Picture(frame, references);
    if (frame.isB()) {
      require(slot == turn && before != null, "a B frame is outside its group");
      require(middle == null || !frame.reference(), "a group has two middles");
      boolean late = middle != null && frame.framesAfter(middle.frame) > 0;
      add(used, late ? middle : before);
      add(used, late || middle == null ? last : middle);
      middle = frame.reference() ? own : middle;
    } else {
      add(used, frame.isKey() ? null : last);
      add(freed, before);
      add(freed, middle);
      before = bFrames && !frame.isKey() ? last : null;
      add(freed, before == null ? last : null);
      middle = null;
      turn = slot;
      latest[slot] = own;
    }
    byte[] opening = pps == null ? opening(setup) : new byte[0];
    byte[] header = sliceHeader(frame, pps == null, used, freed);
    pps = setup.pps();
    references += frame.reference() ? 1 : 0;
    pictures++;
    ByteBuffer out = ByteBuffer.allocate(opening.length + header.length + frame.data().remaining());
    return ByteBuffer.wrap(out.put(opening).put(header).put(frame.data().duplicate()).array());
  }

  /** Neither header ends in a zero byte, so the data after it needs no new escapes. */
  private byte[] sliceHeader(
      H264Frame frame, boolean opens, List<Picture> used, List<Picture> freed) {
    NalWriter out =
        new NalWriter((frame.reference() ? REFERENCE : 0) | (opens ? IDR_SLICE : SLICE));
    out.numbers(0, frame.type(), 0).bits(COUNTER_BITS, references);
    if (opens) {
      out.numbers(0); // idr_pic_id
    }
    out.bits(bFrames ? COUNTER_BITS : 0, 2 * pictures);
    out.bits(frame.isB() ? 1 : 0, 1); // Motion is predicted spatially.
    out.bits(frame.isKey() ? 0 : 1, 0); // One reference in each list, as the PPS has it.
    for (Picture each : used) {
      out.bits(1, 1).numbers(0, references - each.number - 1, 3);
    }
    if (freed.isEmpty()) {
      out.bits(opens ? 2 : frame.reference() ? 1 : 0, 0);
    } else {
      out.bits(1, 1);
      freed.forEach(each -> out.numbers(1, references - each.number - 1));
      out.numbers(0);
    }
    frame.tail().forEach(out::numbers);
    return out.finish(1);
  }

  /** The stream's own SPS, and the clips' PPS. */
  private byte[] opening(H264Setup setup) {
    int kept = latest.length + spare();
    NalWriter out = new NalWriter(REFERENCE | H264Setup.SPS).bits(8, H264Setup.HIGH_PROFILE);
    out.bits(8, 0).bits(8, width * height * kept <= LEVEL_PIXELS ? LEVEL : HIGHER_LEVEL);
    out.numbers(0, 1, 0, 0).bits(2, 0); // Id 0, 4:2:0, 8 bits, no scaling matrices.
    out.numbers(COUNTER_BITS - 4);
    // Type 2 needs no counter, but forbids two pictures in a row that are no references.
    out.numbers(bFrames ? new int[] {0, COUNTER_BITS - 4} : new int[] {2});
    out.numbers(kept).bits(1, 0);
    out.numbers(width / 16 - 1, height / 16 - 1).bits(4, 0b1101); // Frames, no crop, with a VUI.
    out.bits(3, 0b001).bits(5, 0b10101).bits(24, 0x010101); // BT.709, in limited range.
    out.bits(5, 0).bits(2, 0b11).numbers(0, 0, 15, 15, 0, kept); // No picture is held back.
    byte[] sps = out.bits(1, 1).finish(0);
    ByteBuffer both = ByteBuffer.allocate(sps.length + START_CODE.length + setup.pps().remaining());
    return both.put(sps).put(START_CODE).put(setup.pps().duplicate()).array();
  }

  private int spare() {
    return bFrames ? FOR_B_FRAMES : 0;
  }

  private static void add(List<Picture> pictures, @Nullable Picture picture) {
    if (picture != null) {
      pictures.add(picture);
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new BadInputException("a clip cannot take turns: " + otherwise);
    }
  }
}
