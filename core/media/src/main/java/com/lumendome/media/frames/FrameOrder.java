package com.lumendome.media.frames;

import com.lumendome.media.Grid;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.VideoFormat.Feature;

/**
 * The order in which a clip's frames are stored and decoded. After the key frame come groups, of
 * which the last may be short. A group's last frame is a P frame and comes first, then the B frame
 * in its middle, to which the others refer, and then those. In groups of four:
 *
 * <pre>
 * index  0  1  2  3  4  5  6  7  8  9
 * frame  0  4  2  1  3  8  6  5  7  9
 *        I  P  B  b  b  P  B  b  b  P
 * </pre>
 *
 * @param group 1 if there are no B frames
 */
public record FrameOrder(int frames, int group) {
  public static FrameOrder of(VideoFormat format, int level) {
    int group = level == Grid.BASE_LEVEL ? 1 : format.get(Feature.GROUP);
    return new FrameOrder(format.frameRate(), group);
  }

  /** The frame, counted in the order of display. */
  public int frameAt(int index) {
    int first = groupStart(index);
    int last = groupEnd(index) - 1;
    int middle = (first + last - 1) / 2;
    if (index == first) {
      return last;
    } else if (index == first + 1) {
      return middle;
    }
    return index - 2 < middle ? index - 2 : index - 1;
  }

  /** Whether it is the key frame or a P frame, which all later groups need. */
  public boolean opensGroup(int index) {
    return index == groupStart(index);
  }

  /** The last frame of its group that cannot be shown without this one. */
  public int lastServed(int index) {
    return index == groupStart(index) + 1 ? groupEnd(index) - 2 : frameAt(index);
  }

  /** The earliest frame that is still missing when so many have been decoded. */
  public int firstMissing(int decoded) {
    if (decoded == frames) {
      return frames;
    }
    return decoded <= groupStart(decoded) + 1 ? groupStart(decoded) : frameAt(decoded);
  }

  /** A group has the same indexes as frames. */
  private int groupStart(int index) {
    return index == 0 ? 0 : index - (index - 1) % group;
  }

  private int groupEnd(int index) {
    return index == 0 ? 1 : Math.min(frames, groupStart(index) + group);
  }
}
