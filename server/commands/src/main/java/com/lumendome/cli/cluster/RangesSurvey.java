package com.lumendome.cli.cluster;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.routing.AddressRanges;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Compares the tables of address ranges that nodes use with the one that a cluster file names. */
final class RangesSurvey {
  private RangesSurvey() {}

  /** A table that cannot be read here has none; {@link #mismatch} speaks of that. */
  static Optional<String> skippedLines(ClusterFile cluster) {
    try {
      return AddressRanges.of(cluster).skipped();
    } catch (BadInputException unreadable) {
      return Optional.empty();
    }
  }

  static Optional<String> mismatch(ClusterFile cluster, MapSurvey nodes) {
    Map<String, List<String>> idsByTable = new TreeMap<>();
    nodes
        .statuses()
        .filter(it -> it.addressRanges() != null)
        .forEach(
            it ->
                idsByTable
                    .computeIfAbsent(it.addressRanges(), _ -> new ArrayList<>())
                    .add(it.id()));
    try {
      expected(cluster, idsByTable).ifPresent(idsByTable::remove);
    } catch (BadInputException mistake) {
      return Optional.of(Causes.describe(mistake));
    }
    List<String> others = idsByTable.values().stream().flatMap(List::stream).toList();
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "these nodes do not route by this file's address_ranges, so copy the cluster file and the table to "
                + MapSurvey.some(others));
  }

  /** The operator's machine need not have the table. The nodes must then agree on one. */
  private static Optional<String> expected(
      ClusterFile cluster, Map<String, List<String>> idsByTable) {
    if (cluster.settings().addressRanges().map(Files::isReadable).orElse(true)) {
      return Optional.of(AddressRanges.of(cluster).digest());
    }
    return idsByTable.entrySet().stream()
        .filter(it -> !it.getKey().equals(AddressRanges.NONE.digest()))
        .max(Comparator.comparingInt(it -> it.getValue().size()))
        .map(Map.Entry::getKey);
  }
}
