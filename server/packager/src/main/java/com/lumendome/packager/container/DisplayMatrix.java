package com.lumendome.packager.container;

import com.lumendome.media.BadInputException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * The ordinary tag that turns or mirrors a video, which ffmpeg applies to the frames by itself.
 *
 * @param sideways whether the stored frames are turned by a quarter, and so are no sphere
 * @param mirrors whether it swaps a sphere's left and right
 * @param flips whether it swaps its top and bottom
 */
public record DisplayMatrix(boolean sideways, boolean mirrors, boolean flips) {
  /** The first two rows of ffprobe's dump, of which the diagonal is taken. */
  private static final Pattern DIAGONAL =
      Pattern.compile("(?s)0: +(-?)[0-9]+.*?1: +-?[0-9]+ +(-?)");

  public static DisplayMatrix of(JsonNode stream) {
    JsonNode tag = Tracks.sideData(stream, "Display Matrix");
    int degrees = tag.path("rotation").asInt(0);
    if (degrees % 90 != 0) {
      throw new BadInputException(
          "its tag rotates the frames by %d degrees, after which they are no sphere"
              .formatted(degrees));
    }
    Matcher signs = DIAGONAL.matcher(tag.path("displaymatrix").asString(""));
    boolean sideways = degrees % 180 != 0;
    return sideways || !signs.find()
        ? new DisplayMatrix(sideways, false, false)
        : new DisplayMatrix(false, !signs.group(1).isEmpty(), !signs.group(2).isEmpty());
  }

  /** The {@link SphereTurn#axes} of this followed by that turn. */
  public double[][] axesWith(SphereTurn turn) {
    double[][] axes = turn.axes();
    for (double[] axis : axes) {
      axis[0] *= mirrors ? -1 : 1;
      axis[1] *= flips ? -1 : 1;
    }
    return axes;
  }
}
