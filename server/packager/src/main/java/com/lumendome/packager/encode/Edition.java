package com.lumendome.packager.encode;

/** The encoder's settings, of which the older are kept since they alone can mend their shows. */
public enum Edition {
  /** Releases before 0.7.0: no B frames, and a key frame in each second of the base layer. */
  RELEASE_06,

  /** The first with B frames and a ladder for each film. AV1 has not changed since. */
  FIRST_OF_07,

  /** A smaller base layer, and effort by the kind of frame. See journal/half-the-link.md. */
  CURRENT
}
