package com.lumendome.edge.server;

import com.lumendome.config.SiteSpec;
import com.lumendome.edge.server.tick.SiteRecordWriter;
import com.lumendome.transport.MachineLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;

/**
 * Where an edge writes its part of a run's record.
 *
 * @param runClock dates its ticks there, if it shares its link. Nothing else reads it
 */
public record RecordFolder(Path path, InstantSource runClock) {
  SiteRecordWriter open(SiteSpec edge, long incarnation) throws IOException {
    SiteRecordWriter record = SiteRecordWriter.inBackground(path, edge.id(), incarnation);
    if (edge.place().edges().isPresent()) {
      record.tieClocks(
          MachineLoop::nowUs, () -> ChronoUnit.MICROS.between(Instant.EPOCH, runClock.instant()));
    }
    return record;
  }
}
