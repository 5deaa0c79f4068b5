package com.lumendome.packager.source;

/** What the channels of a film's sound are. */
public enum SoundLayout {
  /** Ambisonics in AmbiX's order and scale, which turn with the viewer's head. */
  AMBIX,
  /** One for each loudspeaker. They become stereo. */
  SPEAKERS
}
