package com.lumendome.traces.operator;

import com.lumendome.state.erasures.Ban;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.upgrade.OldDeletes;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ShowDelete;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Deletes as they are kept outside the control log, for when that is lost: in a backup, and with
 * the operator's keys. Each is an entry. A viewer's is its tombstone or its {@link BanNote}, and an
 * erased era is a note in the same show, with a show's id, a space and the era's name.
 */
public final class DeleteList {
  private static final Pattern ERA_NOTE = Pattern.compile("([0-9a-f]{64}) (.+)");
  private static final Pattern ERA = Pattern.compile("(" + EraCopy.PREFIX + ")?[0-9a-f]{16}");

  /** Each with the viewer's name, if that is known. */
  private final Map<Ban, Tombstone> bans = new HashMap<>();

  private final Map<String, Set<String>> noted = new TreeMap<>();

  /** Takes the deletes among these, and passes over all else. */
  public DeleteList add(Collection<? extends Entry> entries) {
    for (Entry entry : entries) {
      if (entry instanceof Tombstone tombstone) {
        BanNote.banIn(tombstone)
            .ifPresent(ban -> bans.merge(ban, tombstone, (old, next) -> isNamed(old) ? old : next));
        Matcher parts = ERA_NOTE.matcher(tombstone.viewer());
        if (tombstone.show().equals(BanNote.NO_SHOW) && parts.matches()) {
          addErased(parts.group(1), Set.of(parts.group(2)));
        }
      }
    }
    return this;
  }

  public DeleteList add(DeleteList other) {
    return add(other.entries());
  }

  /** With the deletes of shows that an earlier release has carried out there. */
  public DeleteList addHeld(Deletes stores) {
    for (Tombstone tombstone : stores.all()) {
      ShowDelete.in(tombstone)
          .ifPresent(
              delete ->
                  OldDeletes.nameOf(delete)
                      .ifPresent(name -> addErased(delete.show().toString(), Set.of(name))));
    }
    return add(stores.all());
  }

  public DeleteList addErased(String show, Set<String> eras) {
    noted.computeIfAbsent(show, _ -> new TreeSet<>()).addAll(eras);
    return this;
  }

  public Set<Ban> bans() {
    return Collections.unmodifiableSet(bans.keySet());
  }

  /** The viewer's name, or else its digest. */
  String viewerOf(Ban ban) {
    return Optional.ofNullable(bans.get(ban))
        .filter(DeleteList::isNamed)
        .map(Tombstone::viewer)
        .orElse(ban.viewer().toString());
  }

  /** The ids of the shows that may have {@link #erased} eras. */
  public Set<String> shows() {
    return Collections.unmodifiableSet(noted.keySet());
  }

  public Set<String> erased(String show) {
    Set<String> names = noted.getOrDefault(show, Set.of());
    return names.stream()
        .filter(name -> ERA.matcher(name).matches() || OldDeletes.isDone(name, names))
        .collect(Collectors.toSet());
  }

  /** For chunks whose era nobody has named, on disks that have carried out just these deletes. */
  public Set<String> unnamedEra(String show) {
    return Set.of(OldDeletes.eraAfter(erased(show), Instant.EPOCH));
  }

  public Set<Entry> entries() {
    return without(Set.of());
  }

  Set<Entry> without(Set<Ban> leftOut) {
    Set<Entry> entries = new HashSet<>();
    bans.forEach(
        (ban, tombstone) -> {
          if (!leftOut.contains(ban)) {
            entries.add(tombstone);
          }
        });
    for (String show : shows()) {
      erased(show).forEach(era -> entries.add(new Tombstone(BanNote.NO_SHOW, show + " " + era)));
    }
    return entries;
  }

  private static boolean isNamed(Tombstone tombstone) {
    return !tombstone.show().equals(BanNote.NO_SHOW);
  }
}
