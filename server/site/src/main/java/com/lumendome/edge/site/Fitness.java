package com.lumendome.edge.site;

/** What a site's node knows of it beyond its link and its seats. */
public enum Fitness {
  FIT,
  /** It is not ready, or refuses new tickets. Viewers that hold passes may still need it. */
  NOT_FOR_NEWCOMERS,
  /** It cannot judge any ticket or pass. */
  FOR_NOBODY
}
