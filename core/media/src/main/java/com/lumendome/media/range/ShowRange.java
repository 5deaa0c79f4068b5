package com.lumendome.media.range;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;

/** The segments from {@code fromS} up to, and without, {@code untilS}. */
public record ShowRange(int fromS, int untilS) {
  /** Of any show. */
  public static final ShowRange WHOLE = new ShowRange(0, Manifest.MAX_SEGMENTS);

  public ShowRange {
    if (fromS < 0 || untilS <= fromS || untilS > Manifest.MAX_SEGMENTS) {
      throw new BadInputException(
          "a range of a show cannot run from " + fromS + " s to " + untilS + " s");
    }
  }

  public boolean isWhole() {
    return fromS == 0 && untilS == Manifest.MAX_SEGMENTS;
  }

  public int seconds() {
    return untilS - fromS;
  }

  public boolean overlaps(double otherFromS, double otherUntilS) {
    return otherFromS < untilS && otherUntilS > fromS;
  }
}
