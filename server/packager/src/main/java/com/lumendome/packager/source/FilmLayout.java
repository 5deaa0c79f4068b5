package com.lumendome.packager.source;

import java.util.Optional;

/**
 * What the publisher says of a film's frame and sound, which counts for more than its tags.
 *
 * @param leftEyeOnly whether a right eye is dropped
 * @param asRelease06 whether eyes are scaled and sound is mixed with that release's mistakes, which
 *     alone gives the bytes that mend its shows
 */
public record FilmLayout(
    Optional<EyeLayout> eyes,
    Optional<SphereCover> cover,
    boolean leftEyeOnly,
    Optional<SoundLayout> sound,
    boolean asRelease06) {
  public static final FilmLayout AS_TAGGED =
      new FilmLayout(Optional.empty(), Optional.empty(), false);

  public FilmLayout(Optional<EyeLayout> eyes, Optional<SphereCover> cover, boolean leftEyeOnly) {
    this(eyes, cover, leftEyeOnly, Optional.empty(), false);
  }

  public FilmLayout withSound(Optional<SoundLayout> told) {
    return new FilmLayout(eyes, cover, leftEyeOnly, told, asRelease06);
  }

  public FilmLayout inRelease06() {
    return new FilmLayout(eyes, cover, leftEyeOnly, Optional.empty(), true);
  }
}
