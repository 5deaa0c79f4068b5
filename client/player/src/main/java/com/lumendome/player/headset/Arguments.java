package com.lumendome.player.headset;

import com.lumendome.media.BadInputException;
import org.jspecify.annotations.Nullable;

/** Checks of what an application hands in, which would otherwise fail on the player's thread. */
final class Arguments {
  private Arguments() {}

  static <T> T given(@Nullable T argument, String what) {
    if (argument == null) {
      throw new BadInputException(what + " is needed, not null");
    }
    return argument;
  }
}
