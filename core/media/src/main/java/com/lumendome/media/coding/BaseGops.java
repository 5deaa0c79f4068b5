package com.lumendome.media.coding;

/**
 * How a show's base layer hangs together. A GOP is a run of segments of which only the first, the
 * key segment, has a key frame. So a segment is decoded after the earlier ones of its GOP, and
 * never needs a later one. With groups of six frames, its chunks are these frames:
 *
 * <pre>
 * key segment    0 5 2 1 3 4    11 8 6 7 9 10    ...
 * any other      5 2 0 1 3 4    11 8 6 7 9 10    ...
 * </pre>
 *
 * @param seconds of a GOP
 * @param loopSeconds the length of a film that the show repeats, at which the GOPs start again; 0
 *     if they run on
 * @param group the frames from one P frame to the next. It divides the frame rate
 */
public record BaseGops(int seconds, int loopSeconds, int group) {
  /** Every segment stands alone, with its frames in order. */
  public static final BaseGops NONE = new BaseGops(1, 0, 1);

  public static final int MAX_SECONDS = 8;

  /** The first segment of this one's GOP. */
  public int keyOf(int segment) {
    return segment - (loopSeconds == 0 ? segment : segment % loopSeconds) % seconds;
  }

  /** The same for a show that repeats a film of this length. */
  public BaseGops repeatedAfter(int filmSeconds) {
    return new BaseGops(seconds, filmSeconds % seconds == 0 ? 0 : filmSeconds, group);
  }

  /** Which frame of its segment a chunk is. */
  public int frame(int segment, int chunk) {
    int place = place(segment, chunk);
    int middle = (group - 2) / 2;
    int within =
        place == 0 ? group - 1 : place == 1 ? middle : place - (place - 2 < middle ? 2 : 1);
    return chunk - chunk % group + within;
  }

  /** Whether later frames need this chunk. A decoder that is catching up skips the others. */
  public boolean isReference(int segment, int chunk) {
    return place(segment, chunk) < (hasPyramid() ? 2 : 1)
        || (chunk == 0 && keyOf(segment) == segment);
  }

  /** Whether the B frame in the middle of a group is a reference for the others. */
  public boolean hasPyramid() {
    return group > 3;
  }

  /** In its group's usual order, from which a key segment moves frame 0 to the front. */
  private int place(int segment, int chunk) {
    int placeOfKey = Math.min(group - 1, hasPyramid() ? 2 : 1);
    if (keyOf(segment) != segment || chunk > placeOfKey) {
      return chunk % group;
    }
    return chunk == 0 ? placeOfKey : chunk - 1;
  }
}
