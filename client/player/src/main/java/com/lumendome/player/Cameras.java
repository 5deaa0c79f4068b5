package com.lumendome.player;

import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Reason;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A ticket's cameras by number. The one that is fetched differs from the one shown in a switch. */
final class Cameras {
  static final int NONE = -1;

  /**
   * After one site has refused a new camera, the others get this long. The old camera has some 3 s
   * in hand, and its site keeps the viewer's place for 5.
   */
  private static final long SEEKS_US = 1_000_000;

  private final List<Camera> all = new ArrayList<>();

  /** Since the viewer last chose, so that the player never goes back and forth between two. */
  private final Set<Integer> refused = new HashSet<>();

  /** The first of the switch that is under way. */
  private @Nullable PlayerException refusal;

  private long refusedAtUs;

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
    refusal = null;
  }

  /**
   * A viewer that can play on with its camera has not lost its site. At any other, it may not take
   * the room for those who have, or be thought to bring a place that is large enough.
   */
  boolean isNewcomerAt(String address) {
    return canPlayOn() && !placeAt.isEmpty() && !placeAt.equals(address);
  }

  private boolean canPlayOn() {
    return fetched != shown && !refused.contains(shown);
  }

  /** Takes any goodbye, and returns whether it refuses the camera that the viewer switches to. */
  boolean isRefusedBy(Goodbye goodbye, long nowUs) {
    boolean full = goodbye.reason() == Reason.FULL;
    boolean refuses = fetched != shown && (full || goodbye.reason() == Reason.UNKNOWN_SHOW);
    if (refuses && refusal == null) {
      refusal =
          new PlayerException(
              full ? PlayerException.Kind.NO_ROOM : PlayerException.Kind.UNKNOWN_SHOW,
              goodbye.cause());
      refusedAtUs = nowUs;
    }
    return refuses;
  }

  /** Of the switch that is under way. */
  boolean wasRefused() {
    return fetched != shown && refusal != null;
  }

  /** Why it is time to give a switch up, and to play on with the camera that is shown; or null. */
  @Nullable PlayerException lastingRefusal(long nowUs) {
    return canPlayOn() && nowUs - refusedAtUs >= SEEKS_US ? refusal : null;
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
