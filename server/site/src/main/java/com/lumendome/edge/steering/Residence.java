package com.lumendome.edge.steering;

import org.jspecify.annotations.Nullable;

/** Why a viewer is at this site, and how it fares there. It lasts for one connection. */
public final class Residence {
  /** Its home, or null if it is no guest. */
  final @Nullable String home;

  /** False for a viewer that cannot follow, or that a fault has brought here. */
  final boolean steerable;

  /** Whether steering has brought it here. */
  final boolean invited;

  /** Whether its home is in another site, and not this machine or a sibling. */
  boolean foreign;

  boolean fromSibling;

  final Picture picture = new Picture();

  /** For a guest: its round trip at home, or 0, and its level before it came, or NaN. */
  int homeRoundTripMs;

  double formerLevel = Double.NaN;
  boolean detourMeasured;

  /** Until this time it is counted at the site that it was proposed to, and not here. */
  long leavingUntilUs = Long.MIN_VALUE;

  /** How often it was asked to move and did not, and where to the last time. */
  int stayed;

  String missed = "";
  boolean asked;

  Residence(@Nullable String home, boolean steerable, boolean invited) {
    this.home = home;
    this.invited = invited;
    this.steerable = steerable;
  }

  /** For a viewer that is no guest. It can be moved only if it can follow, and is at home. */
  public static Residence of(boolean steerable) {
    return new Residence(null, steerable, false);
  }

  public boolean isGuest() {
    return home != null;
  }

  /** Whether it counts against {@code max_guests}, and not against the site's capacity. */
  public boolean isForeign() {
    return foreign;
  }

  /** Whether another machine of this site has sent it. */
  public boolean isFromSibling() {
    return fromSibling;
  }

  /** Whether it is on its way to a site that has been told of its debt. */
  public boolean isMoving() {
    return asked;
  }
}
