package com.lumendome.traces;

import static com.lumendome.config.ClusterFile.GROUP_SIZE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.traces.wire.MapWindow;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The trace stores in their groups of three, and which group takes what. Only writes depend on the
 * choice: reads and deletes go to every group, so a group can be added at any time.
 */
public record StoreGroups(List<List<String>> members) {
  public StoreGroups {
    members = members.stream().map(List::copyOf).toList();
    if (members.isEmpty() || members.stream().anyMatch(group -> group.size() != GROUP_SIZE)) {
      throw new BadInputException("trace stores come in one or more groups of exactly three");
    }
  }

  /** A number that spreads viewers evenly, the same on every node. */
  public static long hash(String viewer) {
    return Digest.of(viewer.getBytes(UTF_8)).word0();
  }

  /** The same whatever the order of the stores. */
  public static String name(Collection<String> group) {
    return String.join(",", group.stream().sorted().toList());
  }

  /** The viewer's group, starting with the store that it tries first. */
  public List<String> forViewer(String viewer) {
    return pick(hash(viewer));
  }

  /** The group that builds the window's crowd maps, starting with the store to ask first. */
  public List<String> forWindow(MapWindow window) {
    return pick(window.show().word0() + window.number());
  }

  public List<String> groupOf(String store) {
    return members.stream()
        .filter(group -> group.contains(store))
        .findFirst()
        .orElseThrow(() -> new BadInputException("there is no trace store named " + store));
  }

  /** The other groups, each starting with the store that has this one's place in its own. */
  public List<List<String>> counterpartsOf(String store) {
    int place = members.stream().mapToInt(group -> group.indexOf(store)).reduce(0, Math::max);
    return IntStream.range(0, members.size())
        .mapToObj(group -> pick((long) group * GROUP_SIZE + place))
        .filter(group -> !group.contains(store))
        .toList();
  }

  private List<String> pick(long hash) {
    int slot = Math.floorMod(hash, members.size() * GROUP_SIZE);
    List<String> group = members.get(slot / GROUP_SIZE);
    return List.of(
        group.get(slot % GROUP_SIZE),
        group.get((slot + 1) % GROUP_SIZE),
        group.get((slot + 2) % GROUP_SIZE));
  }
}
