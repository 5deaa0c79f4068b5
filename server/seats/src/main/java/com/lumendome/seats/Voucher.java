package com.lumendome.seats;

import com.lumendome.config.ClusterFile;
import java.util.List;
import java.util.Set;

/**
 * Who vouches for a site's list of groups. Under another list a viewer could fall to another group,
 * and get a second seat. The argument is in docs/design/seats.md.
 */
public enum Voucher {
  /** The control log does, so a seat needs only its own group. */
  LOG,
  /** The log has no list before an upgrade ends, so each seat needs the first group's word too. */
  FIRST_GROUP,
  /** The site grants nothing. */
  NOBODY;

  /**
   * For a site whose copy of the log has caught up. Lists are as {@link ClusterFile#laterGroups}
   * gives them.
   */
  public static Voucher of(
      List<Set<String>> running, List<Set<String>> confirmed, List<Set<String>> latest) {
    return running.equals(confirmed) && running.equals(latest) ? LOG : NOBODY;
  }
}
