package com.lumendome.edge.site.link;

import java.util.Locale;

/** Why a viewer gets less than the sharpest picture. */
public enum PictureLimit {
  /** The viewer's own link is nearly full. */
  LINK,

  /** The site's link is sold out, so the auction has a price. */
  PRICE,

  /** The origins and other sites give the site less than it could send. */
  SOURCES,

  /** The edge lacks the CPU to fill its link. */
  CPU,

  /**
   * The site may not grant to the viewer: it lacks its seat, or took it for the base layer alone.
   */
  SEAT,

  /** The player asks for only part of its view, or not for the top level. */
  DECODERS,

  NONE;

  /** As in a record. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
