package com.lumendome.traces.upgrade;

import com.lumendome.traces.Deletes;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Up to release 0.6.1 the stores kept the list of their groups, which the map has since. */
public final class OldGroupList {
  /** Its notes are such as {@code a,b,c 1}. An odd change added the group. */
  private static final Pattern NOTE = Pattern.compile("(\\S+) ([0-9]{1,9})");

  private OldGroupList() {}

  /** The names of the groups that these tombstones list, and that have no store in those given. */
  public static List<String> missingFrom(List<List<String>> groups, Stream<Tombstone> tombstones) {
    Map<String, Integer> lastChange = new TreeMap<>();
    tombstones
        .filter(Deletes::isGroupNote)
        .map(note -> NOTE.matcher(note.viewer()))
        .filter(Matcher::matches)
        .forEach(
            note -> lastChange.merge(note.group(1), Integer.parseInt(note.group(2)), Math::max));
    lastChange.values().removeIf(change -> change % 2 == 0);
    return lastChange.keySet().stream()
        .filter(
            name ->
                groups.stream()
                    .allMatch(group -> Collections.disjoint(group, List.of(name.split(",")))))
        .toList();
  }
}
