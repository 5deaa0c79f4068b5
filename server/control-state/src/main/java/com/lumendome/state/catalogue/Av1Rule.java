package com.lumendome.state.catalogue;

/** When a show in AV1 may go on sale without its twin in H.264, which every device can play. */
public enum Av1Rule {
  /** The operator has said so. */
  ALWAYS,
  /** Unless it would take the place of a version that all can play. */
  IF_IT_DISPLACES_NONE,
  /** It was made as a twin. */
  NEVER
}
