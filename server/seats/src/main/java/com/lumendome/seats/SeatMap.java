package com.lumendome.seats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Settings;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which registrars decide which viewers' seats, and how long a seat lasts. Sites and registrars
 * work together only if their maps are equal.
 *
 * @param groups registrar names. A {@link Voucher} says whether this list is the one in force
 */
public record SeatMap(List<List<String>> groups, long leaseUs) {
  /**
   * The longest lease of any map, and the usual one. A registrar that starts cannot know which map
   * it served before, so it waits this long.
   */
  public static final long MAX_LEASE_US = Settings.MAX_LEASE_MS * 1_000L;

  public static final long MIN_LEASE_US = Settings.MIN_LEASE_MS * 1_000L;

  /** The part of a lease that a site gives up, so that every clock may run 1% fast or slow. */
  private static final double DRIFT_MARGIN = 0.02;

  private static final int RENEWALS_A_LEASE = 4;

  public SeatMap {
    groups = groups.stream().map(List::copyOf).toList();
    if (groups.isEmpty() || groups.stream().anyMatch(List::isEmpty)) {
      throw new BadInputException("seats need a group of registrars, and no group may be empty");
    }
    Set<String> seen = new HashSet<>();
    for (List<String> group : groups) {
      for (String registrar : group) {
        if (!seen.add(registrar)) {
          throw new BadInputException("registrar " + registrar + " is listed twice");
        }
      }
    }
    if (leaseUs < MIN_LEASE_US || leaseUs > MAX_LEASE_US) {
      throw new BadInputException(
          "a seat lease must last %d to %d ms, not %d"
              .formatted(MIN_LEASE_US / 1000, MAX_LEASE_US / 1000, leaseUs / 1000));
    }
  }

  public static SeatMap of(ClusterFile cluster) {
    return new SeatMap(cluster.registrarIds(), cluster.settings().leaseUs());
  }

  public boolean isRegistrar(String node) {
    return groups.stream().anyMatch(group -> group.contains(node));
  }

  /** The index of the group that decides this viewer's seat. */
  public int groupOf(String viewer) {
    return groupOf(keyOf(viewer));
  }

  int groupOf(long key) {
    return Math.floorMod(key, groups.size());
  }

  /**
   * What registrars know a viewer by. Two names with one key would share a seat, which costs them
   * grants but never safety.
   */
  static long keyOf(String text) {
    return Digest.of(text.getBytes(UTF_8)).word0();
  }

  /** Equal for equal maps. The order of the members within a group has no meaning. */
  long fingerprint() {
    StringBuilder text = new StringBuilder().append(leaseUs);
    for (List<String> group : groups) {
      text.append('|')
          .append(
              group.stream()
                  .sorted()
                  .map(name -> name.length() + ":" + name)
                  .collect(Collectors.joining()));
    }
    return keyOf(text.toString());
  }

  /** How long a site relies on a yes, from when it sent the request. */
  long trustUs() {
    return trusted(leaseUs);
  }

  /** The part of a span on another node's clock that has surely not ended on this one. */
  public static long trusted(long spanUs) {
    return (long) (spanUs * (1 - DRIFT_MARGIN));
  }

  long renewalUs() {
    return leaseUs / RENEWALS_A_LEASE;
  }
}
