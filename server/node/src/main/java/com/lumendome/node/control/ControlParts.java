package com.lumendome.node.control;

import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.tickets.AccessState;
import java.util.ArrayList;
import java.util.List;

/** The parts of a cluster's control state. */
public final class ControlParts {
  private ControlParts() {}

  public static List<PartKind<?>> all() {
    List<PartKind<?>> kinds = new ArrayList<>();
    // Who may watch.
    kinds.add(AccessState.KIND);

    // What there is to watch.
    kinds.add(ShowCatalogue.KIND);

    return kinds;
  }
}
