package com.lumendome.lab.run;

import com.lumendome.check.Checker;
import com.lumendome.check.Verdict;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.viewings.archive.FoundViewings;
import com.lumendome.edge.viewings.archive.ViewingQuery;
import com.lumendome.host.files.Folders;
import com.lumendome.lab.crowd.CrowdFacts;
import com.lumendome.lab.report.Report;
import com.lumendome.lab.report.RunFacts;
import com.lumendome.lab.report.Scores;
import com.lumendome.media.BadInputException;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** What follows the last viewer: traces are read back, and the record is judged and reported. */
final class Finish {
  /** A store that has just returned must catch up before it answers. */
  private static final Duration CATCH_UP = Duration.ofSeconds(15);

  /** A site may still be paused. */
  private static final Duration ASKING = Duration.ofSeconds(10);

  private static final Duration POLL = Duration.ofMillis(200);

  /** A crowd that was late by a third of the time in which a failover is noticed. */
  private static final double LONG_CYCLE_MS = 200;

  private final RunFolder folder;
  private final StringBuilder notes = new StringBuilder();

  Finish(RunFolder folder) {
    this.folder = folder;
  }

  String notes() {
    return notes.toString();
  }

  void note(String lines) {
    notes.append(lines);
  }

  /** A store that cannot be read gets no file, and the checker then counts none of its copies. */
  void readBack(ClusterFile cluster, Predicate<String> running) throws InterruptedException {
    Instant deadline = Instant.now().plus(CATCH_UP);
    try (TraceClient client = new TraceClient(cluster)) {
      for (String store :
          cluster.traceIds().stream().flatMap(List::stream).filter(running).toList()) {
        while (true) {
          try {
            read(client, store);
            break;
          } catch (IOException e) {
            if (Instant.now().isAfter(deadline)) {
              Folders.delete(folder.root().resolve("record").resolve(store + ".store"));
              note("The traces on " + store + " could not be read back: " + e.getMessage() + "\n");
              break;
            }
            Thread.sleep(POLL);
          }
        }
      }
    }
  }

  /** Keeps what the running sites know of each viewing, to be held against the scores. */
  void keepViewings(ClusterFile cluster, Predicate<String> running) throws IOException {
    List<Member> sites =
        cluster.sites().stream().map(SiteSpec::member).filter(it -> running.test(it.id())).toList();
    try (OperatorClient client = new OperatorClient(cluster, ASKING)) {
      FoundViewings found =
          FoundViewings.ask(client, sites, new ViewingQuery("", "", 0, Long.MAX_VALUE));
      Files.write(folder.root().resolve("viewings.jsonl"), found.jsonLines().toList());
      for (String why : found.failures()) {
        note("Viewing records are missing: " + why + "\n");
      }
    }
  }

  private void read(TraceClient client, String store) throws IOException {
    try (RunRecord.Store record = new RunRecord.Store(folder.root(), store)) {
      client.readStore(
          store,
          chunk -> {
            try {
              record.chunk(chunk.show(), chunk.viewer(), chunk.bytes());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
      record.end();
    }
  }

  /** Writes {@code run.txt} and {@code report.json}. The run's own folder comes first. */
  JudgedRun judge(RunFacts facts, List<Path> folders) throws IOException {
    List<CrowdFacts> crowds = new ArrayList<>();
    Scores scores = new Scores();
    for (Path each : folders) {
      crowds.addAll(CrowdFacts.read(each));
      if (Files.isDirectory(each.resolve("scores"))) {
        scores.add(Scores.read(each));
      }
    }
    if (crowds.isEmpty()) {
      throw new BadInputException("no crowd has finished in " + folders);
    }
    noteTrouble(crowds);
    new RunRecord.Run(
            facts.mode(),
            facts.scenario(),
            facts.linkScale(),
            folder.root().relativize(folder.shows()),
            facts.scenario().viewers().size(),
            crowds.getFirst().startUs(),
            facts.faults())
        .write(folder.root());
    Verdict verdict = Checker.check(folders);
    Report report = Report.of(facts, scores, verdict);
    report.write(folder.root());
    return new JudgedRun(report, verdict, notes.toString());
  }

  private void noteTrouble(List<CrowdFacts> crowds) {
    double lateMs = crowds.stream().mapToDouble(CrowdFacts::longestCycleMs).max().orElse(0);
    if (lateMs > LONG_CYCLE_MS) {
      note(
          String.format(
              Locale.ROOT,
              "A crowd was short of CPU and ran up to %.0f ms late, which its viewers' timings include.%n",
              lateMs));
    }
    long undialed = crowds.stream().mapToLong(CrowdFacts::dialsWithoutFiles).sum();
    if (undialed > 0) {
      note(
          undialed
              + " dials failed because a crowd could open no more files; raise 'ulimit -Hn'.\n");
    }
    long rejected = crowds.stream().mapToLong(CrowdFacts::rejectedMedia).sum();
    if (rejected > 0) {
      note(rejected + " tiles or base layers were not the show's, and players rejected them.\n");
    }
    List<String> failures = crowds.stream().flatMap(crowd -> crowd.failures().stream()).toList();
    if (!failures.isEmpty()) {
      note(failures.size() + " players gave up, such as " + failures.getFirst() + "\n");
    }
  }
}
