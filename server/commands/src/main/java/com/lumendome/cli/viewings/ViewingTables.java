package com.lumendome.cli.viewings;

import static com.lumendome.node.ops.Table.cell;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.lumendome.edge.viewings.archive.Ending;
import com.lumendome.edge.viewings.archive.RecordedStall;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.node.ops.Table;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Viewings, as {@code lumen viewings} prints them. */
final class ViewingTables {
  private static final int WORST = 10;

  private ViewingTables() {}

  /** By show and by site, then how they ended, and those that stalled longest. */
  static String summary(List<ViewingRecord> records) {
    List<ViewingRecord> viewings =
        records.stream().filter(it -> !it.end().equals(Ending.REFUSED.word())).toList();
    List<ViewingRecord> worst =
        viewings.stream()
            .filter(it -> it.bsa() > 0)
            .sorted(Comparator.comparingInt(ViewingRecord::bsda).reversed())
            .limit(WORST)
            .toList();
    // A refusal is no ending if the viewer then got in, there or elsewhere.
    Set<List<String>> served =
        viewings.stream().map(it -> List.of(it.viewer(), it.cid())).collect(toSet());
    Stream<ViewingRecord> shutOut =
        records.stream().filter(it -> !served.contains(List.of(it.viewer(), it.cid())));
    String endings =
        Stream.concat(viewings.stream(), shutOut)
            .collect(groupingBy(ViewingRecord::end, TreeMap::new, counting()))
            .entrySet()
            .stream()
            .map(end -> end.getValue() + " " + end.getKey())
            .collect(joining(", "));
    return totals("SHOW", viewings, ViewingTables::show)
        + "\n"
        + totals("LAST SITE", viewings, ViewingRecord::site)
        + ("\nEndings: " + endings + ".\n")
        + blur(viewings)
        + (worst.isEmpty()
            ? "Nobody stalled.\n"
            : "\n" + causes(viewings) + "\nThe longest stalled:\n" + list(worst));
  }

  /** One viewer's viewings, and then each stall. */
  static String inFull(List<ViewingRecord> records) {
    Table stalls = new Table("STALL", "SHOW", "STALLS", "LENGTH", "CAUSE");
    records.forEach(viewing -> addStalls(viewing, stalls));
    return list(records)
        + (records.stream().allMatch(it -> it.bsa() == 0) ? "" : "\n" + stalls.listing());
  }

  /** The rows add up to the viewing's figures. One has all the stalls between two reports. */
  private static void addStalls(ViewingRecord viewing, Table table) {
    RecordedStall before = new RecordedStall(0, 0, "", 0, 0);
    int listed = 0;
    long listedMs = 0;
    for (RecordedStall stall : viewing.stalls()) {
      boolean follows = stall.bsda() - stall.ms() == before.bsda();
      int count = follows ? stall.bsa() - before.bsa() : 1;
      table.row(
          time(stall.at()), show(viewing), cell("%d", count), seconds(stall.ms()), stall.cause());
      listed += count;
      listedMs += stall.ms();
      before = stall;
    }
    if (listed < viewing.bsa() || listedMs < viewing.bsda()) {
      String rest = cell("%d", viewing.bsa() - listed);
      table.row("-", show(viewing), rest, seconds(viewing.bsda() - listedMs), "unknown");
    }
  }

  private static String blur(List<ViewingRecord> viewings) {
    Table table = new Table("BLURRED BY", "VIEWINGS", "TIME");
    viewings.stream()
        .flatMap(it -> it.blurredMs().entrySet().stream())
        .collect(groupingBy(Map.Entry::getKey, Collectors.summarizingLong(Map.Entry::getValue)))
        .entrySet()
        .stream()
        .sorted(Comparator.comparingLong(cause -> -cause.getValue().getSum()))
        .forEach(
            cause ->
                table.row(
                    cause.getKey(),
                    cell("%d", cause.getValue().getCount()),
                    cell("%.0f s", cause.getValue().getSum() / 1e3)));
    return table.rows().size() == 1 ? "" : "\n" + table.listing() + "\n";
  }

  /** The limit of its picture that lasted longest. */
  private static String blur(ViewingRecord viewing) {
    return viewing.blurredMs().entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(longest -> longest.getKey() + cell(" (%.0f s)", longest.getValue() / 1e3))
        .orElse("-");
  }

  private static String causes(List<ViewingRecord> viewings) {
    Table table = new Table("CAUSE", "VIEWINGS", "STALLED");
    viewings.stream()
        .flatMap(it -> msByCause(it).entrySet().stream())
        .collect(
            groupingBy(
                Map.Entry::getKey, TreeMap::new, Collectors.summarizingLong(Map.Entry::getValue)))
        .forEach((cause, ms) -> table.row(cause, cell("%d", ms.getCount()), seconds(ms.getSum())));
    return table.listing();
  }

  /** The cause is unknown if its site runs an earlier release, or has not answered. */
  private static Map<String, Long> msByCause(ViewingRecord viewing) {
    Map<String, Long> ms = new TreeMap<>();
    viewing.stalls().forEach(it -> ms.merge(it.cause(), (long) it.ms(), Long::sum));
    long rest = viewing.bsda() - ms.values().stream().mapToLong(Long::longValue).sum();
    if (rest > 0) {
      ms.put("unknown", rest);
    }
    return ms;
  }

  private static String list(List<ViewingRecord> records) {
    Table table =
        new Table(
            "STARTED",
            "VIEWER",
            "SHOW",
            "SITE",
            "START-UP",
            "PLAYED",
            "STALLS",
            "STALLED",
            "LAST STALL",
            "QUALITY",
            "BLURRED BY",
            "MOVES",
            "LINK",
            "SENT",
            "CAUSES",
            "END");
    for (ViewingRecord it : records) {
      table.row(
          time(it.started()),
          it.viewer(),
          show(it),
          it.site(),
          seconds(it.msd()),
          cell("%.0f s", it.playedMs() / 1e3),
          cell("%d", it.bsa()),
          seconds(it.bsda()),
          it.lastStall() == null ? "-" : time(it.lastStall()),
          cell("%.1f dB", it.qualityDb()),
          blur(it),
          cell("%d", it.moves()),
          cell("%.1f Mbps", it.mtp() == null ? null : it.mtp() / 1e3),
          size(it.bytes()),
          it.bsda() == 0 ? "-" : String.join(",", msByCause(it).keySet()),
          it.end() + (it.cause() == null ? "" : ": " + it.cause()));
    }
    return table.listing();
  }

  private static String totals(
      String head, List<ViewingRecord> viewings, Function<ViewingRecord, String> by) {
    Table table =
        new Table(
            head,
            "VIEWINGS",
            "PLAYED",
            "MEDIAN START-UP",
            "P95 START-UP",
            "WITH A STALL",
            "STALLS",
            "STALLED",
            "QUALITY",
            "MOVES",
            "SENT");
    viewings.stream()
        .collect(groupingBy(by, TreeMap::new, toList()))
        .forEach(
            (name, group) ->
                table.row(
                    name,
                    cell("%d", group.size()),
                    cell("%.0f min", group.stream().mapToLong(ViewingRecord::playedMs).sum() / 6e4),
                    seconds(startupMs(group, 0.5)),
                    seconds(startupMs(group, 0.95)),
                    cell("%d", group.stream().filter(it -> it.bsa() > 0).count()),
                    cell("%d", group.stream().mapToLong(ViewingRecord::bsa).sum()),
                    seconds(group.stream().mapToLong(ViewingRecord::bsda).sum()),
                    cell("%.1f dB", qualityDb(group)),
                    cell(
                        "%d",
                        group.stream()
                            .mapToLong(it -> Objects.requireNonNullElse(it.moves(), 0))
                            .sum()),
                    size(ViewingRecord.bytesOf(group))));
    return table.listing();
  }

  private static @Nullable Integer startupMs(List<ViewingRecord> group, double quantile) {
    List<Integer> known =
        group.stream().map(ViewingRecord::msd).filter(Objects::nonNull).sorted().toList();
    return known.isEmpty() ? null : known.get((int) Math.ceil(quantile * known.size()) - 1);
  }

  /** The mean over time. */
  private static @Nullable Double qualityDb(List<ViewingRecord> group) {
    double dbMs = 0;
    double ms = 0;
    for (ViewingRecord it : group) {
      if (it.qualityDb() != null) {
        double weight = (double) it.playedMs() + it.bsda();
        dbMs += weight * it.qualityDb();
        ms += weight;
      }
    }
    return ms == 0 ? null : dbMs / ms;
  }

  /** Two versions of a show share a title. */
  private static String show(ViewingRecord record) {
    return (record.title() + " (" + record.cid().substring(0, 8) + ")").strip();
  }

  private static String size(@Nullable Long bytes) {
    return bytes == null
        ? "-"
        : bytes < 1_000_000_000 ? cell("%.1f MB", bytes / 1e6) : cell("%.2f GB", bytes / 1e9);
  }

  private static String seconds(@Nullable Number ms) {
    return cell("%.2f s", ms == null ? null : ms.doubleValue() / 1e3);
  }

  private static String time(long epochMs) {
    return Instant.ofEpochMilli(epochMs).truncatedTo(ChronoUnit.SECONDS).toString();
  }
}
