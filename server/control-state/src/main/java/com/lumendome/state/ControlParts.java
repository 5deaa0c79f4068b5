package com.lumendome.state;

import com.lumendome.control.LostChanges;
import com.lumendome.control.PartKind;
import com.lumendome.control.history.MemberDisks;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowNotes;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.map.Fences;
import com.lumendome.state.map.MapState;
import com.lumendome.state.placement.PlacementState;
import java.util.List;

/** The parts of a cluster's control state. */
public final class ControlParts {
  private ControlParts() {}

  public static List<PartKind<?>> all() {
    return List.of(
        AccessState.KIND,
        ShowCatalogue.KIND,
        Showings.KIND,
        ShowNotes.KIND,
        PlacementState.KIND,
        MapState.KIND,
        Fences.KIND,
        Erasures.KIND,
        LostChanges.KIND,
        MemberDisks.KIND);
  }
}
