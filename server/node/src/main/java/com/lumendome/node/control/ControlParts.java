package com.lumendome.node.control;

import com.lumendome.node.catalogue.ShowCatalogue;
import java.util.ArrayList;
import java.util.List;

/** The parts of a cluster's control state. */
public final class ControlParts {
  private ControlParts() {}

  public static List<PartKind<?>> all() {
    List<PartKind<?>> kinds = new ArrayList<>();
    // Who may watch.

    // What there is to watch.
    kinds.add(ShowCatalogue.KIND);

    return kinds;
  }
}
