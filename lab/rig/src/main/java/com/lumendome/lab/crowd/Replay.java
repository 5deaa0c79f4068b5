package com.lumendome.lab.crowd;

import com.lumendome.lab.viewer.ArrivalLog;
import com.lumendome.lab.viewer.BidTape;
import com.lumendome.lab.viewer.JudgedViewer;
import com.lumendome.lab.viewer.Sockets;
import com.lumendome.lab.viewer.Spectator;
import com.lumendome.lab.viewer.Stage;
import com.lumendome.lab.viewer.TapedViewer;
import com.lumendome.lab.viewer.ViewerScript;
import com.lumendome.player.PlayerException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One section's viewers, when they replay their bids and are judged afterwards. */
final class Replay {
  private final Stage stage;
  private final List<ViewerScript> roles;
  private final Map<String, BidTape> tapes;
  private final Path file;
  private final ArrivalLog log;
  private int joined;

  /** Takes the roles in order of joining, and where to keep their log. */
  Replay(Stage stage, List<ViewerScript> roles, Map<String, BidTape> tapes, Path file)
      throws IOException {
    this.stage = stage;
    this.roles = roles;
    this.tapes = tapes;
    this.file = file;
    log = new ArrivalLog(file);
  }

  Spectator cast(ViewerScript role, Sockets sockets) {
    BidTape tape = Objects.requireNonNull(tapes.get(role.player()), role.player());
    return new TapedViewer(stage, role, sockets, tape, log.new Page(joined++));
  }

  /** Adds to the outcome of the play what the real players make of it. */
  Section.Outcome judge(Section.Outcome played) {
    List<Spectator> judged;
    try {
      log.close();
      judged = JudgedViewer.judge(file, stage, roles);
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> failures = new ArrayList<>();
    for (int i = 0; i < roles.size(); i++) {
      PlayerException failure = judged.get(i).failure();
      if (failure != null) {
        failures.add(roles.get(i).player() + ": " + failure.getMessage());
      }
    }
    long rejected = judged.stream().mapToLong(Spectator::rejected).sum();
    return new Section.Outcome(played.messageBytes(), played.longestCycleUs(), rejected, failures);
  }
}
