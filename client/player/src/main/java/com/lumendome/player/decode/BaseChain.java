package com.lumendome.player.decode;

import com.lumendome.media.coding.BaseGops;
import com.lumendome.player.decode.DecodeSchedule.Turn;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the frames of the base layer's decoder, which runs on from segment to segment. After a
 * start or a seek it begins at the GOP's key frame, and of the past takes only the references.
 *
 * @param <T> what the caller keeps of a segment
 */
final class BaseChain<T> {
  private final BaseGops gops;
  private final int frameRate;
  private final Map<Integer, T> segments = new HashMap<>();

  /** The playhead's frame, counted from the show's first. */
  private int due;

  // What the decoder gets next.
  private int segment;
  private int chunk;

  BaseChain(BaseGops gops, int frameRate) {
    this.gops = gops;
    this.frameRate = frameRate;
  }

  void add(int number, T media) {
    segments.putIfAbsent(number, media);
  }

  void follow(int frame, int segmentsAhead) {
    boolean wentBack = frame < due;
    due = frame;
    int playing = due / frameRate;
    if (wentBack || segment < gops.keyOf(playing)) {
      restart();
    }
    segments
        .keySet()
        .removeIf(held -> held < playing - gops.seconds() || held > playing + segmentsAhead);
  }

  void restart() {
    segment = gops.keyOf(due / frameRate);
    chunk = 0;
  }

  /** Gives up the rest of the GOP, until the playhead goes back. */
  void skip() {
    segment += chunk > 0 ? 1 : 0;
    chunk = 0;
    while (gops.keyOf(segment) != segment) {
      segment++;
    }
  }

  /** Null unless the next one is here, and is needed within so many frames. */
  @Nullable Turn<T> next(int framesAhead) {
    for (T media = segments.get(segment); media != null; media = segments.get(segment)) {
      int frame = gops.frame(segment, chunk);
      boolean isReference = gops.isReference(segment, chunk);
      int neededFor = isReference ? chunk - chunk % gops.group() : frame;
      if (segment * frameRate + neededFor > due + framesAhead) {
        return null;
      }
      Turn<T> turn = new Turn<>(media, chunk, frame, 0, segment * frameRate + frame < due);
      chunk = (chunk + 1) % frameRate;
      segment += chunk == 0 ? 1 : 0;
      if (isReference || !turn.late()) {
        return turn;
      }
    }
    return null;
  }
}
