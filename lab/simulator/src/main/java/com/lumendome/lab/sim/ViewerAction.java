package com.lumendome.lab.sim;

/** Something that a viewer does for a while, which a scenario file cannot say. */
public record ViewerAction(Kind kind, String viewer, long atUs, long forUs) {
  /** What the viewer does. */
  public enum Kind {
    PAUSES,
    /** Nothing reaches its player, though its bids still go out. */
    STOPS_READING
  }

  public long untilUs() {
    return atUs + forUs;
  }
}
