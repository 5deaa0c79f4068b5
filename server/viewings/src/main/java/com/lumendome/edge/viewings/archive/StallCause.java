package com.lumendome.edge.viewings.archive;

import java.util.Locale;

/** Why a viewer stalled. */
public enum StallCause {
  /** The network between the site and the viewer was slow or silent, or the device did not read. */
  LINK,

  /** The site was down, frozen, full or short of CPU or link, and sent too late what it had. */
  SITE,

  /** The base layer was on the site's disk, which did not give it. */
  DISK,

  /** The site lacked the base layer, and no origin, store or other site gave it in time. */
  ORIGIN,

  /** The viewer came with it. {@code StallHistory} finds the cause in the other sites' lines. */
  BEFORE;

  /** As in a record. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
