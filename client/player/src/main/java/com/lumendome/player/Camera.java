package com.lumendome.player;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import org.jspecify.annotations.Nullable;

/**
 * One of the shows that a ticket covers.
 *
 * @param twin the same in AV1, if the player prefers that
 */
public record Camera(Digest show, @Nullable Digest twin) {
  /** Throws unless a ticket with so many cameras has one of this number. */
  public static int checked(int number, int cameras) {
    if (number < 0 || number >= cameras) {
      throw new BadInputException(
          "the ticket has cameras 0 to " + (cameras - 1) + ", and not " + number);
    }
    return number;
  }
}
