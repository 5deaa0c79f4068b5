package com.lumendome.node.control;

import java.util.ArrayList;
import java.util.List;

/** The parts of a cluster's control state. */
public final class ControlParts {
  private ControlParts() {}

  public static List<PartKind<?>> all() {
    List<PartKind<?>> kinds = new ArrayList<>();
    // Who may watch.

    // What there is to watch.

    return kinds;
  }
}
