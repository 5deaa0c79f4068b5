package com.lumendome.player;

import static com.lumendome.player.PlayerRig.playing;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.player.PlayerRig.Socket;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.ViewerMessage.Rest;
import com.lumendome.protocol.ViewerMessage.Start;
import com.lumendome.testing.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A player whose thread runs only now and then, and dates each message by when it reads it. */
class LatePlayerTest {
  /** From a crash until a neighbor's word of it has reached the viewer. */
  private static final int WORD_MS = 400;

  private PlayerRig rig;
  private Socket home;
  private Socket standby;

  @ParameterizedTest
  @CsvSource({"600, 9", "900, 9", "1250, 9", "600, 0", "900, 0", "1250, 0"})
  void resumesWithinThreeSecondsOfACrash(int gapMs, int room) {
    for (int phaseMs = 10; phaseMs < gapMs; phaseMs += 40) {
      assertThat(resumeMs(gapMs, phaseMs, room))
          .as("ms to resume from a crash %d ms after the thread has run", phaseMs)
          .isLessThanOrEqualTo(3_000);
    }
  }

  @Test
  @KnownBug(journal = "late-player-resumes-late", failsWith = "ms to resume")
  void soDoesOneWhoseTurnsTakeASecondAndAHalf() {
    assertThat(resumeMs(1_500, 1_210, 9)).as("ms to resume").isLessThanOrEqualTo(3_000);
  }

  @Test
  void staysWithASiteThatOnlyItsNeighborHasLost() {
    standBy(9);
    for (int turn = 0; turn < 4; turn++) {
      rig.nowUs += 600_000;
      beat();
      if (turn == 0) {
        standby.say(new Ready(9, List.of(standby.address)));
      } else if (turn == 1) {
        standby.welcome().base(15, 16);
      }
      rig.player.tick(rig.nowUs);
    }

    assertThat(standby.sent(Start.class)).hasSize(1);
    assertThat(standby.sent(Rest.class)).hasSize(1);
    assertThat(rig.player.stats().site()).isEqualTo("home");
  }

  /** The answer to an ask is read at the thread's next turn. */
  private int resumeMs(int gapMs, int phaseMs, int room) {
    standBy(room);
    boolean told = false;
    int sinceCrashMs = -phaseMs - gapMs;
    while (standby.sent(Start.class).isEmpty() && sinceCrashMs < 10_000) {
      rig.nowUs += gapMs * 1_000L;
      if (sinceCrashMs < 0) {
        beat();
      }
      sinceCrashMs += gapMs;
      if (!told && sinceCrashMs >= WORD_MS) {
        told = true;
        standby.say(new Ready(room, List.of(standby.address)));
      }
      rig.player.tick(rig.nowUs);
    }
    return sinceCrashMs + gapMs;
  }

  private void standBy(int room) {
    rig = playing(1, new Neighbor("a", room), new Neighbor("b", room));
    home = rig.sockets.getFirst();
    rig.runTo(7_000);
    home.base(10, 15);
    standby = rig.standbys.getLast().hedging();
    standby.say(new Ready(room, List.of(standby.address, "home")));
  }

  private void beat() {
    home.say(new Beat(rig.nowUs, 0, 0, Standing.SEATED, false));
  }
}
