package com.lumendome.packager;

import java.util.Optional;

/**
 * What the publisher says of a film's frame, which counts for more than its tags.
 *
 * @param leftEyeOnly whether a right eye is dropped
 */
public record FilmLayout(
    Optional<EyeLayout> eyes, Optional<SphereCover> cover, boolean leftEyeOnly) {
  public static final FilmLayout AS_TAGGED =
      new FilmLayout(Optional.empty(), Optional.empty(), false);
}
