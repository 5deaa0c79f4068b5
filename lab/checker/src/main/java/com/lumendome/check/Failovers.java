package com.lumendome.check;

import static com.lumendome.check.Promise.RESUME;
import static com.lumendome.check.Whereabouts.RESUME_US;
import static com.lumendome.check.record.Spans.FOREVER;

import com.lumendome.check.record.Faults;
import com.lumendome.check.record.Spans;
import java.util.HashSet;
import java.util.Set;

/** Times one player's recovery from each crash of a site that was serving it. */
record Failovers(String player, Faults faults, Whereabouts whereabouts, Playback playback) {
  /** Longer than a message takes to arrive, and shorter than a site takes to start. */
  static final long WELCOME_DELAY_US = 250_000;

  private record Crash(String site, long atUs) {}

  void judge(long leftUs, Findings findings) {
    long leftRunUs = whereabouts.runUs(leftUs);
    Set<Crash> crashes = new HashSet<>();
    for (Connection connection : whereabouts.connections.values()) {
      long killedUs = killedRunUs(connection);
      if (killedUs < Math.min(leftRunUs, whereabouts.runUs(connection.closedUs) + 1)
          && connection.welcomedUs != FOREVER) {
        crashes.add(new Crash(connection.site.name(), killedUs));
      }
    }
    for (Crash crash : crashes) {
      judge(crash, leftRunUs, findings);
    }
  }

  private void judge(Crash crash, long leftRunUs, Findings findings) {
    long limitUs = crash.atUs + RESUME_US;
    long resumedUs = resumedRunUs(crash);
    long waitEndUs = Math.min(resumedUs, leftRunUs);
    if (resumedUs <= limitUs) {
      findings.kept(RESUME);
    } else if (waitEndUs <= limitUs) {
      findings.excused(RESUME, Excuse.VIEWER_LEFT);
    } else if (outages().covers(limitUs, waitEndUs)) {
      findings.excused(RESUME, whereabouts.excuseFor(limitUs, waitEndUs));
    } else if (excuses(crash).covers(limitUs, waitEndUs)) {
      findings.excused(RESUME, Excuse.SECOND_FAULT);
    } else {
      findings.broken(
          RESUME,
          "%s %s %s after %s crashed"
              .formatted(
                  player,
                  resumedUs == FOREVER ? "had not resumed when it left," : "resumed",
                  Findings.seconds(waitEndUs - crash.atUs),
                  crash.site));
    }
  }

  /** When the process at the other end was killed. Its Welcome may have been on the way. */
  private long killedRunUs(Connection connection) {
    long aliveUs =
        Math.max(
            whereabouts.runUs(connection.dialedUs),
            whereabouts.runUs(connection.welcomedUs) - WELCOME_DELAY_US);
    for (long killUs : faults.killsUs(connection.site.name())) {
      if (killUs >= aliveUs) {
        return killUs;
      }
    }
    return FOREVER;
  }

  private long resumedRunUs(Crash crash) {
    long resumedUs = FOREVER;
    for (Connection other : whereabouts.connections.values()) {
      long readyUs =
          other.flowsUs.stream()
              .mapToLong(whereabouts::runUs)
              .filter(flowUs -> flowUs >= crash.atUs)
              .findFirst()
              .orElse(FOREVER);
      long welcomedUs = whereabouts.runUs(other.welcomedUs);
      if (welcomedUs < readyUs) {
        long crashUs = other.welcomedUs - (welcomedUs - crash.atUs);
        readyUs = playback.couldStayFull(crashUs, crashUs + RESUME_US) ? welcomedUs : readyUs;
      }
      boolean outlived =
          killedRunUs(other) > crash.atUs && whereabouts.runUs(other.closedUs) > crash.atUs;
      if (outlived) {
        resumedUs = Math.min(resumedUs, readyUs);
      }
    }
    return resumedUs;
  }

  private Spans outages() {
    return whereabouts.excuses().or(whereabouts.linkOutages());
  }

  /** A further fault, on a site that the player has turned to, starts the three seconds again. */
  private Spans excuses(Crash crash) {
    Spans excuses = outages();
    for (Connection other : whereabouts.connections.values()) {
      for (long onsetUs : faults.onsetsUs(other.site.name())) {
        if (!other.site.name().equals(crash.site)
            && onsetUs > crash.atUs
            && onsetUs >= whereabouts.runUs(other.dialedUs)
            && onsetUs <= whereabouts.runUs(other.closedUs)) {
          excuses = excuses.or(Spans.of(onsetUs, onsetUs + RESUME_US));
        }
      }
    }
    return excuses;
  }
}
