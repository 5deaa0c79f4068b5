package com.lumendome.check;

import com.lumendome.check.record.BadRecordException;
import com.lumendome.check.record.Cursor;
import com.lumendome.check.record.Incarnation;
import com.lumendome.check.record.MappedRecord;
import com.lumendome.check.record.OriginShow;
import com.lumendome.check.record.Run;
import com.lumendome.check.record.Spans;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;

/** What players' records are compared with: the run, the origin, the sites' logs and the stores. */
final class Evidence {
  private final Run run;
  private final TraceCopies traces;
  private final Map<Incarnation, RecordedGrants> logs = new ConcurrentHashMap<>();
  private final Map<String, OriginShow> shows = new ConcurrentHashMap<>();
  private final Map<List<Path>, long[]> packDigests = new ConcurrentHashMap<>();
  private final OriginOutages originOutages;
  private final LongAccumulator endRunUs = new LongAccumulator(Math::max, -Spans.FOREVER);

  Evidence(Run run, List<MappedRecord> siteFiles, List<MappedRecord> storeFiles) {
    this.run = run;
    siteFiles.parallelStream().forEach(this::addLog);
    originOutages = new OriginOutages(run);
    traces = new TraceCopies(run, storeFiles);
  }

  Run run() {
    return run;
  }

  TraceCopies traces() {
    return traces;
  }

  OriginShow show(String id) {
    return shows.computeIfAbsent(id, _ -> new OriginShow(run, id, packDigests));
  }

  Collection<RecordedGrants> logs() {
    return logs.values();
  }

  /** The log of the incarnation that the line at {@code in} names. */
  RecordedGrants log(Incarnation incarnation, Cursor in) {
    return logs.computeIfAbsent(incarnation, _ -> RecordedGrants.lost(incarnation, in));
  }

  OriginOutages originOutages() {
    return originOutages;
  }

  void playerLeft(long runUs) {
    endRunUs.accumulate(runUs);
  }

  /** Refuses a record with a gap that no fault explains. Call it after the last player. */
  void requireWhole() {
    logs.values().forEach(log -> log.requireWhole(run.faults()));
    run.shared().forEach(site -> site.edges().forEach(this::requireLog));
    traces.requireWhole(endRunUs.get());
  }

  /** A machine that no player met may yet have used the link that it shares. */
  private void requireLog(Run.Site edge) {
    if (run.faults().killsUs(edge.name()).isEmpty()
        && logs.keySet().stream().noneMatch(incarnation -> incarnation.site().equals(edge))) {
      throw new BadRecordException(
          "no *.site file holds a log of " + edge.name() + ", which shares its link");
    }
  }

  private void addLog(MappedRecord file) {
    RecordedGrants log = RecordedGrants.read(file, run);
    if (log != null && logs.put(log.incarnation(), log) != null) {
      throw file.error(0, "another file also holds the log of " + log.incarnation());
    }
  }
}
