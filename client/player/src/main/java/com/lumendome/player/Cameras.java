package com.lumendome.player;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A ticket's cameras by number. The one that is fetched differs from the one shown in a switch. */
final class Cameras {
  static final int NONE = -1;

  /**
   * After one site has had no room for a new camera, the others get this long. The old camera has
   * some 3 s in hand, and its site keeps the viewer's place for 5.
   */
  private static final long SEEKS_ROOM_US = 1_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final List<Camera> all = new ArrayList<>();

  /** Since the viewer last chose, so that the player never goes back and forth between two. */
  private final Set<Integer> refused = new HashSet<>();

  private long refusedRoomAtUs = NEVER;

  int shown;
  int fetched;

  /** The address of the site that played before the switch. */
  String placeAt = "";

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

  void fetch(int camera) {
    fetched = camera;
    refusedRoomAtUs = NEVER;
  }

  /** A site has said that it is full. */
  void refusedRoom(long nowUs) {
    if (fetched != shown) {
      refusedRoomAtUs = Math.min(refusedRoomAtUs, nowUs);
    }
  }

  /** Of the switch that is under way. */
  boolean wasRefusedRoom() {
    return fetched != shown && refusedRoomAtUs != NEVER;
  }

  /** Whether it is time to give a switch up, and to play on with the camera that is shown. */
  boolean findsNoRoom(long nowUs) {
    return wasRefusedRoom() && !refused.contains(shown) && nowUs - refusedRoomAtUs >= SEEKS_ROOM_US;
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
