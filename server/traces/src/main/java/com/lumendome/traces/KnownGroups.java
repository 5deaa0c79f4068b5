package com.lumendome.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The groups that may hold traces, whatever a cluster file says.
 *
 * <p>The list is a set of notes such as {@code a,b,c 1}: that group's first change. An odd change
 * adds a group and an even one removes it, so notes may arrive in any order. A note is a tombstone
 * in a show that cannot exist. It therefore reaches every store of every group and outlasts a lost
 * disk as a delete does.
 */
public final class KnownGroups {
  static final Digest NOTES = Digest.of("the groups of trace stores".getBytes(UTF_8));
  private static final Pattern NOTE = Pattern.compile("(\\S+) ([0-9]{1,9})");

  private final Map<String, Integer> lastChange = new TreeMap<>();

  /** The same whatever the order of the stores. */
  public static String name(Collection<String> stores) {
    return String.join(",", stores.stream().sorted().toList());
  }

  /** The stores of the group that has this {@link #name}. */
  public static List<String> stores(String name) {
    return List.of(name.split(","));
  }

  public static boolean isNote(Entry entry) {
    return entry instanceof Tombstone && entry.show().equals(NOTES);
  }

  public void learn(Entry note) {
    Matcher parts = NOTE.matcher(note.viewer());
    if (parts.matches()) {
      lastChange.merge(parts.group(1), Integer.parseInt(parts.group(2)), Math::max);
    }
  }

  public boolean has(String group) {
    return change(group) % 2 == 1;
  }

  /** The number of the group's last change, or 0. */
  public int change(String group) {
    return lastChange.getOrDefault(group, 0);
  }

  /** Each group whose last change removed it, with the number of that change. */
  public Map<String, Integer> removed() {
    Map<String, Integer> removed = new TreeMap<>(lastChange);
    removed.keySet().removeIf(this::has);
    return removed;
  }

  public boolean everHad(String group) {
    return lastChange.containsKey(group);
  }

  /** The note that adds the group or removes it, or the one that already has. */
  public Tombstone note(String group, boolean present) {
    int change = change(group) + (has(group) == present ? 0 : 1);
    return new Tombstone(NOTES, group + " " + change);
  }

  public List<String> names() {
    return lastChange.keySet().stream().filter(this::has).toList();
  }
}
