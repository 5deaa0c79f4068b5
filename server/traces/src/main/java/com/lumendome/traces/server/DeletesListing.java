package com.lumendome.traces.server;

import com.lumendome.traces.BanReceipts;
import com.lumendome.traces.DeletedViewers;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.NamelessBan;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * A store's deletes as sites are told them. Nothing in it changes once it is made.
 *
 * @param keys those of the {@link DeletedViewers}, with a receipt for each viewer's delete
 */
record DeletesListing(
    String tag, BanReceipts receipts, Set<Tombstone> tombstones, NavigableSet<String> keys) {
  static final DeletesListing NONE =
      new DeletesListing("", new BanReceipts(0), Set.of(), new TreeSet<>());

  /** It hashes only the new names, since a long list would take longer than a site waits. */
  DeletesListing next(String nextTag, BanReceipts issuer, List<Tombstone> all) {
    Set<Tombstone> held = new HashSet<>(all);
    DeletesListing kept = issuer.equals(receipts) && held.containsAll(tombstones) ? this : NONE;
    // The history of shows follows from several notes together.
    List<Tombstone> unlisted =
        all.stream()
            .filter(
                it ->
                    !kept.tombstones.contains(it)
                        || (Deletes.holdsNotes(it.show()) && NamelessBan.in(it).isEmpty()))
            .toList();
    NavigableSet<String> nextKeys = new TreeSet<>(kept.keys);
    for (String key : DeletedViewers.of(unlisted).keys()) {
      nextKeys.add(key);
      NamelessBan.parse(key).flatMap(issuer::issue).ifPresent(nextKeys::add);
    }
    return new DeletesListing(nextTag, issuer, held, nextKeys);
  }
}
