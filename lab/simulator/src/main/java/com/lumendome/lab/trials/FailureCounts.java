package com.lumendome.lab.trials;

import static com.lumendome.node.ops.Table.cell;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.node.ops.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which plays of a batch failed, and why. As a file it is the baseline of a later batch.
 *
 * @param tamePlays how many of the plays were judged on deadlines
 * @param failed by "SEED/DRAW"
 */
public record FailureCounts(int plays, int tamePlays, SortedMap<String, Set<FailureCause>> failed) {

  static final String FILE = "failures.json";

  public FailureCounts {
    Json.requirePresent(failed);
  }

  public static FailureCounts read(Path file) throws IOException {
    try {
      return Json.read(Files.readAllBytes(file), FailureCounts.class);
    } catch (BadInputException e) {
      throw new BadInputException(file + " is not a " + FILE + ": " + e.getMessage(), e);
    }
  }

  void write(Path folder) throws IOException {
    Files.write(folder.resolve(FILE), Json.write(this));
  }

  /** A row for each cause, with the baseline's count beside it if there is one. */
  public String table(@Nullable FailureCounts baseline) {
    Table table = new Table("plays", "now", baseline == null ? "" : "baseline");
    table.row("all", cell("%,d", plays), baseline == null ? "" : cell("%,d", baseline.plays));
    table.row(
        "tame", cell("%,d", tamePlays), baseline == null ? "" : cell("%,d", baseline.tamePlays));
    for (FailureCause cause : FailureCause.values()) {
      Predicate<Set<FailureCause>> has = causes -> causes.contains(cause);
      table.row(cause.words, count(has), baseline == null ? "" : baseline.count(has));
    }
    table.row("failed", count(_ -> true), baseline == null ? "" : baseline.count(_ -> true));
    return table.text();
  }

  private String count(Predicate<Set<FailureCause>> which) {
    return cell("%,d", failed.values().stream().filter(which).count());
  }
}
