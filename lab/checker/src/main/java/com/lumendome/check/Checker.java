package com.lumendome.check;

import static java.util.stream.Collectors.groupingBy;

import com.lumendome.check.record.BadRecordException;
import com.lumendome.check.record.MappedRecord;
import com.lumendome.check.record.Run;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Judges a run's record against the promises; see lab/checker/README.md and
 * docs/reference/promises.md. Viewers are judged one at a time on every core, so memory holds only
 * indexes into the files.
 */
public final class Checker {
  private Checker() {}

  /**
   * Judges the records in {@code dirs}, which together are those of one run.
   *
   * @throws BadRecordException if a part of the record is missing or malformed
   */
  public static Verdict check(List<Path> dirs) {
    List<Path> paths = dirs.stream().flatMap(dir -> list(dir).stream()).toList();
    try (Arena arena = Arena.ofShared()) {
      Run run = readRun(paths, dirs, arena);
      Evidence evidence =
          new Evidence(run, map(paths, ".site", arena), map(paths, ".store", arena));
      Findings findings =
          viewers(run, map(paths, ".viewers", arena)).parallelStream()
              .collect(
                  Findings::new,
                  (found, players) -> PlayerJudge.judgeViewer(players, evidence, found),
                  Findings::add);
      evidence.requireWhole();
      evidence.originOutages().judgeStalls(findings);
      // Only now are the grants known that viewers held and a log lacks.
      findings.add(
          List.copyOf(evidence.logs()).parallelStream()
              .collect(
                  Findings::new,
                  (found, log) -> log.judgeLoad(run.byteScale(), found),
                  Findings::add));
      for (Run.Machines site : run.shared()) {
        SharedLinkLoad sum = new SharedLinkLoad();
        evidence.logs().stream()
            .filter(log -> site.edges().contains(log.incarnation().site()))
            .forEach(log -> log.addTo(sum, findings));
        sum.judge(site, run.byteScale(), findings);
      }
      Verdict verdict = findings.verdict();
      if (verdict.promises().values().stream().allMatch(tally -> tally.checked() == 0)) {
        throw new BadRecordException(
            "nothing was due, played or granted, so there is nothing to judge");
      }
      return verdict;
    }
  }

  private static List<Path> list(Path dir) {
    Path record = dir.resolve("record");
    if (!Files.isDirectory(record)) {
      throw new BadRecordException(dir + ": not the folder of a run: it has no 'record' folder");
    }
    try (Stream<Path> files = Files.list(record)) {
      return files.sorted().toList();
    } catch (IOException e) {
      throw new BadRecordException(record + ": cannot be read: " + e, e);
    }
  }

  private static Run readRun(List<Path> paths, List<Path> dirs, Arena arena) {
    List<Path> found = paths.stream().filter(path -> path.endsWith("run.txt")).toList();
    if (found.isEmpty()) {
      throw new BadRecordException(dirs.getFirst() + ": record/run.txt is missing");
    }
    if (found.size() > 1) {
      throw new BadRecordException(
          found.get(1) + ": a run has one run.txt, and " + found.getFirst() + " is another");
    }
    Path path = found.getFirst();
    return Run.read(MappedRecord.map(path, arena), path.resolveSibling("..").normalize());
  }

  private static List<MappedRecord> map(List<Path> paths, String ending, Arena arena) {
    return paths.stream()
        .filter(path -> path.toString().endsWith(ending))
        .map(path -> MappedRecord.map(path, arena))
        .toList();
  }

  /** The players of each viewer. */
  private static List<List<PlayerBlocks>> viewers(Run run, List<MappedRecord> files) {
    List<PlayerBlocks> players =
        files.parallelStream().map(PlayerBlocks::index).flatMap(List::stream).toList();
    Set<String> names = new HashSet<>();
    for (PlayerBlocks player : players) {
      if (!names.add(player.facts().name())) {
        throw player
            .file()
            .error(
                player.offsets().getFirst(),
                "another file also has a player " + player.facts().name());
      }
    }
    if (players.size() != run.players()) {
      throw new BadRecordException(
          "run.txt counts %d players, but the *.viewers files hold %d"
              .formatted(run.players(), players.size()));
    }
    return new ArrayList<>(
        players.stream().collect(groupingBy(player -> player.facts().viewer())).values());
  }
}
