package com.lumendome.node.control;

import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.control.history.MemberDisks;
import com.lumendome.node.erasures.Erasures;
import com.lumendome.node.map.MapState;
import com.lumendome.node.placement.PlacementState;
import com.lumendome.node.showings.Showings;
import com.lumendome.node.tickets.AccessState;
import java.util.List;

/** The parts of a cluster's control state. */
public final class ControlParts {
  private ControlParts() {}

  public static List<PartKind<?>> all() {
    return List.of(
        AccessState.KIND,
        ShowCatalogue.KIND,
        Showings.KIND,
        PlacementState.KIND,
        MapState.KIND,
        Erasures.KIND,
        LostChanges.KIND,
        MemberDisks.KIND);
  }
}
