package com.lumendome.player;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A ticket's cameras by number. The one that is fetched differs from the one shown in a switch. */
final class Cameras {
  static final int NONE = -1;

  private final List<Camera> all = new ArrayList<>();

  /** Since the viewer last chose, so that the player never goes back and forth between two. */
  private final Set<Integer> refused = new HashSet<>();

  int shown;
  int fetched;

  Cameras(Camera first) {
    all.add(first);
  }

  void add(List<Camera> further) {
    all.addAll(further);
  }

  Camera wanted() {
    return all.get(fetched);
  }

  void chosen(int camera) {
    Camera.checked(camera, all.size());
    refused.clear();
  }

  /** Where to turn when the one that is fetched cannot be had. Other failures are the ticket's. */
  int fallback(PlayerException.Kind failure) {
    if (failure != PlayerException.Kind.UNKNOWN_SHOW
        && failure != PlayerException.Kind.UNSUPPORTED_CODEC) {
      return NONE;
    }
    refused.add(fetched);
    return !refused.contains(shown) ? shown : refused.contains(0) ? NONE : 0;
  }
}
