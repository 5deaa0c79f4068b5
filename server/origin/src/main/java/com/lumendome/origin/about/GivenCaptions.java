package com.lumendome.origin.about;

import com.lumendome.media.BadInputException;
import com.lumendome.media.range.ShowRange;
import com.lumendome.node.about.Captions;
import java.util.function.Consumer;

/** Fits captions that were made apart from a show to it. */
public final class GivenCaptions {
  /** Editors' timelines begin at 01:00:00 or a later hour, and so do the captions of those. */
  private static final int TIMELINE_START_S = 3_600;

  private GivenCaptions() {}

  /** Refuses those that cannot count from the start of a show of so many seconds. */
  public static Captions fit(Captions all, int seconds, Consumer<String> notes) {
    Captions inShow = all.within(new ShowRange(0, seconds), 0);
    String end = "the show's end at " + ShowTime.text(seconds);
    if (inShow.cues().isEmpty()) {
      throw new BadInputException(
          "all its captions come after " + end + "; count their times from 0");
    }
    boolean overrun = all.cues().getLast().fromMs() >= 1_000L * seconds;
    int firstS = (int) (all.cues().getFirst().fromMs() / 1_000);
    if (firstS >= TIMELINE_START_S) {
      String late = "its first caption comes at " + ShowTime.text(firstS);
      if (overrun) {
        throw new BadInputException(
            late
                + ", and its last after "
                + end
                + "; count their times from 0, and not from an editor's 01:00:00");
      }
      notes.accept(
          late + "; if its times are an editor's, which begin at 01:00:00, count them from 0");
    } else if (overrun) {
      notes.accept("its captions after " + end + " are dropped");
    }
    return inShow;
  }
}
