package com.lumendome.control.replica;

import com.lumendome.control.wire.RaftLetter;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * By how much a member stretches the timeouts of elections. A vote and a commit each take a round
 * trip and a sync, so a timeout that is shorter than those would elect nobody. It goes by what they
 * are measured to take, and not by failed elections, so an outage leaves failovers as fast as ever.
 */
final class RaftPatience {
  /** A leader may be silent for three syncs. */
  private static final double USUAL_SILENCE_MS = 300;

  /** One member's timeout must end a whole sync before the next one's, or both stand again. */
  private static final double USUAL_ELECTION_MS = 150;

  /** A read would have failed by then, so more patience gains nothing. */
  private static final long MOST_MS = 3_000;

  /** An answer that takes longer tells of an outage. */
  private static final int OUTAGE_MS = 10_000;

  /** The lower of the last two, so that one hiccup counts for nothing. */
  private static final class Measure {
    long lastMs;
    long ms;

    void add(long tookMs) {
      ms = Math.min(lastMs, tookMs);
      lastMs = tookMs;
    }
  }

  private record Sent(int term, long index, long atMs) {}

  private final Measure ownSync = new Measure();
  private Measure firstAnswer = new Measure();

  /** By term, when it asked for votes. */
  private final NavigableMap<Integer, Long> askedMs = new TreeMap<>();

  private @Nullable Sent entries;
  private long winnerDueMs = Long.MIN_VALUE;

  double withSilence() {
    return Math.max(1, measuredMs() / USUAL_SILENCE_MS);
  }

  double withElections() {
    return Math.max(1, measuredMs() / USUAL_ELECTION_MS);
  }

  private long measuredMs() {
    return Math.min(Math.max(ownSync.ms, firstAnswer.ms), MOST_MS);
  }

  void synced(long tookMs) {
    ownSync.add(tookMs);
  }

  /**
   * The library has a voter stand itself within a heartbeat. A slow winner first syncs its entry,
   * and would be unseated before anybody has heard from it.
   */
  boolean isHasty(RaftLetter letter, long nowMs) {
    return letter.kind() == RaftLetter.Kind.ASK_PRE_VOTE && nowMs < winnerDueMs;
  }

  void sent(RaftLetter letter, long nowMs) {
    if (letter.kind() == RaftLetter.Kind.VOTE && letter.yes()) {
      winnerDueMs = nowMs + 3 * measuredMs();
    } else if (letter.kind() == RaftLetter.Kind.ASK_VOTE) {
      askedMs.values().removeIf(atMs -> atMs < nowMs - OUTAGE_MS);
      askedMs.putIfAbsent(letter.term(), nowMs);
    } else if (!letter.entries().isEmpty() && (entries == null || entries.term != letter.term())) {
      entries = new Sent(letter.term(), letter.entries().getLast().index(), nowMs);
    }
  }

  void received(RaftLetter letter, long nowMs) {
    switch (letter.kind()) {
      case VOTE -> {
        Long atMs = letter.yes() ? askedMs.remove(letter.term()) : null;
        if (atMs != null) {
          firstAnswer.add(nowMs - atMs);
        }
      }
      case APPENDED -> {
        if (entries != null && entries.term == letter.term() && entries.index <= letter.index()) {
          firstAnswer.add(nowMs - entries.atMs);
          entries = null;
        }
      }
      // Under another leader it would never measure that again.
      case APPEND -> firstAnswer = new Measure();
      default -> {}
    }
  }
}
