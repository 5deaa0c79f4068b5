package com.lumendome.lab.sim;

import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.machine.PeerMachine;
import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.traces.TraceRelay;
import com.lumendome.traces.UploadResult;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Uploads the earlier viewers' traces before the run, through a relay as a site would. */
final class HistoryProgram implements Program {
  private static final int MAX_IN_FLIGHT = 2_000;

  private final List<List<String>> groups;
  private final Queue<Upload> unsent = new ArrayDeque<>();
  private int unsaved;

  private record Upload(Digest show, String viewer, byte[] chunk) {}

  HistoryProgram(Scenario scenario, Assets assets) {
    groups = scenario.backend().traceStores();
    for (Scenario.Show show : scenario.shows()) {
      Digest id = assets.show(scenario, show).id();
      for (int viewer = 0; viewer < show.history().size(); viewer++) {
        List<TraceChunk.Sample> samples = assets.trace(show.history().get(viewer)).samples();
        for (int from = 0; from < samples.size(); from += TraceChunk.MAX_SAMPLES) {
          int to = Math.min(samples.size(), from + TraceChunk.MAX_SAMPLES);
          TraceChunk chunk =
              new TraceChunk(viewer, from / TraceChunk.MAX_SAMPLES, samples.subList(from, to));
          unsent.add(new Upload(id, Scenario.HISTORY_PREFIX + viewer, chunk.encode()));
        }
      }
    }
    unsaved = unsent.size();
  }

  int unsaved() {
    return unsaved;
  }

  @Override
  public PeerMachine start(Host host) {
    TraceRelay relay = new TraceRelay(groups, host);
    return new PeerMachine() {
      @Override
      public void receive(String from, byte[] message, long nowUs) {
        relay.receive(from, message, nowUs);
      }

      @Override
      public void tick(long nowUs) {
        relay.tick(nowUs);
        for (int n = Math.min(unsent.size(), MAX_IN_FLIGHT - relay.waiting()); n > 0; n--) {
          Upload upload = unsent.remove();
          relay.upload(
              upload.show(),
              upload.viewer(),
              upload.chunk(),
              result -> done(upload, result),
              nowUs);
        }
      }
    };
  }

  private void done(Upload upload, UploadResult result) {
    if (result == UploadResult.SAVED) {
      unsaved--;
    } else {
      unsent.add(upload);
    }
  }
}
