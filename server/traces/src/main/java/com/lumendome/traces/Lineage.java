package com.lumendome.traces;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Tells from their tombstones whether the cluster was rebuilt from nothing between two groups'
 * disks. A group copies the others' {@link DiskClaim}s before it saves, and a restore brings none.
 */
public final class Lineage {
  private final KnownGroups groups = new KnownGroups();
  private final Set<DiskClaim> claims = new HashSet<>();
  private final Set<String> stores = new HashSet<>();
  private final Map<Digest, Integer> generations = new HashMap<>();

  /** What to tell the operator of disks that {@link #clashesWith clash}. */
  public static String advice(String disks) {
    return disks
        + " are from before and after the cluster's stores were rebuilt. Start the stores that"
        + " have the older ones with empty folders";
  }

  public void learn(Tombstone tombstone) {
    if (KnownGroups.isNote(tombstone)) {
      groups.learn(tombstone);
      DiskClaim.in(tombstone).ifPresent(this::learn);
    }
    ShowDelete.in(tombstone)
        .ifPresent(delete -> generations.merge(delete.show(), delete.generation(), Math::max));
  }

  private void learn(DiskClaim claim) {
    claims.add(claim);
    stores.add(claim.store());
  }

  /** A view of the highest of each show that has been deleted whole. */
  Map<Digest, Integer> generations() {
    return Collections.unmodifiableMap(generations);
  }

  KnownGroups groups() {
    return groups;
  }

  /** Whether one side's delete of a show could erase what the other saved later. */
  public boolean clashesWith(Lineage other) {
    return !generations.equals(other.generations)
        && Collections.disjoint(claims, other.claims)
        && !mayShareAPastWithoutClaims(other);
  }

  /**
   * Version 0.4.0 made no claims, so groups that were upgraded apart know none of each other's.
   * They have heard of the same groups, unless one was forgotten.
   */
  private boolean mayShareAPastWithoutClaims(Lineage other) {
    Set<String> ours = groups.everHad();
    Set<String> theirs = other.groups.everHad();
    boolean anyForgotten = !groups.removed().isEmpty() || !other.groups.removed().isEmpty();
    return Collections.disjoint(stores, other.stores)
        && (ours.equals(theirs) || (anyForgotten && !Collections.disjoint(ours, theirs)));
  }
}
