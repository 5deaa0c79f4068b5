package com.lumendome.keys;

import java.util.Locale;

/** What a credential allows. The operator's allows everything, and each other only its own. */
public enum Privilege {
  OPERATOR("operator/token"),

  /** Reading nodes' metrics and status, and heat maps. None of them names a viewer. */
  METRICS("operator/metrics-token"),

  /** Listing the shows, and selling and refunding tickets. */
  TICKETS("operator/tickets-token"),

  /** Reading viewings and plays, and all that monitoring may. */
  REPORTS("operator/reports-token");

  /** In the keys folder. */
  final String tokenFile;

  Privilege(String tokenFile) {
    this.tokenFile = tokenFile;
  }

  /**
   * A file for each, since version 0.3.0 takes every digest in the operator's file for the
   * operator's.
   */
  public String digestsFile() {
    return "public/" + this + ".sha256";
  }

  public boolean allows(Privilege needed) {
    return this == OPERATOR || this == needed || (this == REPORTS && needed == METRICS);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
