package com.lumendome.traces;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.DeleteIntent;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells from their tombstones whether the cluster was rebuilt from nothing between two groups'
 * disks. A group copies the others' {@link DiskClaim}s before it saves, and a restore brings none.
 */
public final class DeleteHistory {
  private final KnownGroups groups = new KnownGroups();
  private final Set<DiskClaim> claims = new HashSet<>();

  private final Map<Digest, Integer> generations = new HashMap<>();
  private final Map<ShowDelete, List<DeleteIntent>> intents = new HashMap<>();

  /** What to tell the operator of disks that {@link #clashesWith clash}. */
  public static String advice(String disks) {
    return disks
        + " seem to be from before and after the cluster's stores were rebuilt. If so, start the"
        + " stores that have the older ones with empty folders. If nothing was rebuilt, and one"
        + " group missed a delete as it was upgraded from version 0.4.0, run 'lumen traces adopt'";
  }

  public void learn(Tombstone tombstone) {
    if (KnownGroups.isNote(tombstone)) {
      groups.learn(tombstone);
      DiskClaim.in(tombstone).ifPresent(claims::add);
    }
    ShowDelete.in(tombstone)
        .ifPresent(delete -> generations.merge(delete.show(), delete.generation(), Math::max));
    DeleteIntent.in(tombstone)
        .ifPresent(it -> intents.computeIfAbsent(it.delete(), _ -> new ArrayList<>()).add(it));
  }

  List<DeleteIntent> intents(ShowDelete delete) {
    return List.copyOf(intents.getOrDefault(delete, List.of()));
  }

  /** A view of the highest of each show that has been deleted whole. */
  Map<Digest, Integer> generations() {
    return Collections.unmodifiableMap(generations);
  }

  KnownGroups groups() {
    return groups;
  }

  /** Whether the store whose list this is may have saved chunks, or holds a delete of a show. */
  public boolean hasBegunAt(String store) {
    return !generations.isEmpty()
        || groups.names().stream().anyMatch(name -> KnownGroups.stores(name).contains(store));
  }

  /**
   * Whether one side's delete of a show could erase what the other saved later, or miss what it
   * saved earlier. Disks of version 0.4.0 have no claims, so only the operator can {@link
   * DiskClaim#adoption vouch} for them.
   */
  public boolean clashesWith(DeleteHistory other) {
    return Collections.disjoint(claims, other.claims) && !hasSameDeletes(other);
  }

  /** Two histories can give different deletes of a show the same generation. */
  private boolean hasSameDeletes(DeleteHistory other) {
    return generations.equals(other.generations)
        && generations.entrySet().stream()
            .map(last -> new ShowDelete(last.getKey(), last.getValue()))
            .filter(last -> intents.containsKey(last) && other.intents.containsKey(last))
            .noneMatch(last -> Collections.disjoint(intents(last), other.intents(last)));
  }
}
