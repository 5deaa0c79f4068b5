package com.lumendome.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The twin of {@code ShowingClockTest}: the browser's player at a showing, in virtual time. */
class BrowserShowingClockIT {
  /** A show of 60 s, whose base layer is there at once up to {@code servedTo}. */
  private static final String RIG =
      """
      const { Player } = await import('./player.js');
      const player = new Player({ sites: ['wss://home'], heardOf: [], unsaved: [], inShowing: true, positionMs: 0, gaze: { yaw: 0, pitch: 0 } }, 0);
      const { playhead, showing, buffer } = player;
      player.failover.search = () => {};
      playhead.durationMs = 60_000;
      let [now, servedTo] = [0, 60];
      Object.defineProperty(buffer, 'baseFrom', { get: () => Math.max(playhead.segment, Math.min(servedTo, playhead.segment + 10)) });
      const home = { sentAtMs: () => now };
      const beat = (from, atMs, echo) => showing.take(from, from, { type: 'beat', echo, timeUs: 1000 * atMs, echoTimeUs: 1000 * atMs }, now);
      const start = (from, atMs) => showing.take(from, from, { type: 'showing-start', timeUs: 1000 * atMs }, now);
      const startsAt = atMs => { beat(home, now, 1); start(home, atMs); player.tick(now); };
      const runTo = ms => { while (now < ms) player.tick(now += 10); };
      const seen = () => `${playhead.state} at ${Math.round(playhead.positionMs)}, ${playhead.stalls + playhead.startedLate} stalls of ${Math.round(playhead.stalledMs)}`;
      """;

  @AutoClose private static IdleViewerPage page;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    page = new IdleViewerPage(folder);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 2_000, 8_000})
  void aViewerWhomACorrectionPutsAheadKeepsItsPictureUntilTheShowingComes(int stepMs) {
    assertThat(
            run(
                """
                startsAt(1000); runTo(6500); startsAt(1000 + %1$d); runTo(6490 + %1$d);
                const waiting = seen();
                runTo(7000 + %1$d);
                return `${waiting}; ${seen()}`;
                """
                    .formatted(stepMs)))
        .isEqualTo("held at 5500, 0 stalls of 0; playing at 6000, 0 stalls of 0");
  }

  @Test
  void aWrongJumpIsTakenBackAsFarAsTheLastPicture() {
    assertThat(
            run(
                """
                servedTo = 15; startsAt(1000); runTo(6500); startsAt(-20_000); runTo(6600); startsAt(5000); runTo(7000);
                const waiting = seen();
                runTo(11_000);
                return `${waiting}; ${seen()}`;
                """))
        .isEqualTo("held at 5500, 1 stalls of 100; playing at 6000, 1 stalls of 100");
  }

  @Test
  void aLostPictureIsAStallThoughAWrongClockSaysThatTheShowingHasYetToStart() {
    assertThat(run("servedTo = 2; startsAt(1000); runTo(4000); startsAt(3.6e6); runTo(6000);"))
        .isEqualTo("stalled at 2000, 1 stalls of 3000");
  }

  @Test
  void aClockThatIsBrieflyPastTheEndDoesNotEndTheShowing() {
    assertThat(
            run(
                "startsAt(8000); runTo(1000); startsAt(-3.6e6); runTo(5000); startsAt(8000); runTo(9000);"))
        .isEqualTo("playing at 1000, 0 stalls of 0");
  }

  @Test
  void aSlowDialAtASiteThatDisagreesDoesNotPutTheViewerAheadOfIt() {
    assertThat(
            run(
                """
                const far = { sentAtMs: () => 0 };
                startsAt(60_000); now = 600; beat(far, 500, 0); start(far, 50_000);
                return now - showing.positionMs(now);
                """))
        .isEqualTo("50000");
  }

  @Test
  void aStartThatIsToldTwiceAfterASlowDialIsNoCorrection() {
    assertThat(
            run(
                """
                const slow = { sentAtMs: () => 0 };
                startsAt(60_000); now = 900; beat(slow, 900, 0); start(slow, 60_000); start(slow, 60_000);
                return Math.round(now - showing.positionMs(now));
                """))
        .isEqualTo("60000");
  }

  @Test
  void aSlowWayIntoTheLobbyIsNoStall() {
    assertThat(run("servedTo = 0; runTo(4000); startsAt(8000); servedTo = 60; runTo(9000);"))
        .isEqualTo("playing at 1000, 0 stalls of 0");
  }

  @Test
  void aViewerWhomNoSiteWelcomesStallsFromTheShowingsStart() {
    assertThat(
            run(
                """
                Object.assign(home, { heard() {} });
                const say = bytes => player.receiver.take(home, new Uint8Array(bytes), now);
                servedTo = 0; playhead.durationMs = Infinity;
                say(%s); say(%s); runTo(26_000);
                return `${seen()}, untold: ${playhead.startUntold}`;
                """
                    .formatted(
                        bytesOf(new SiteMessage.Beat(0, 0, 0, SiteMessage.Standing.WAITING, false)),
                        bytesOf(new SiteMessage.ShowingStart(6_000_000)))))
        .isEqualTo("loading at 0, 1 stalls of 20000, untold: false");
  }

  @Test
  void aRememberedPlaceIsNotPlayedThoughItsPictureComesWithTheManifest() {
    assertThat(
            run(
                """
                playhead.positionMs = 40_000; playhead.durationMs = Infinity; servedTo = 0;
                runTo(1000); startsAt(8000);
                playhead.durationMs = 60_000; servedTo = 60; runTo(9000);
                """))
        .isEqualTo("playing at 1000, 0 stalls of 0");
  }

  @Test
  void aLateStartCountsFromTheShowingsStartUntilThePicture() {
    assertThat(run("servedTo = 0; runTo(4000); startsAt(3500); servedTo = 60; runTo(6000);"))
        .isEqualTo("playing at 2500, 1 stalls of 2000");
  }

  @Test
  void anOutageCountsInFullThoughThePlayheadJumpsAfterTheOthers() {
    assertThat(run("servedTo = 2; startsAt(1000); runTo(23_000);"))
        .matches("stalled at [12][0-9]000, 1 stalls of 20000");
  }

  @Test
  void aTabThatOpensUnseenAtAnOldPlaceStartsWithTheOthers() {
    assertThat(
            run(
                """
                player.seek(20_000, now); playhead.unseen = true; runTo(500); startsAt(3000); runTo(1000);
                playhead.unseen = false; runTo(4000);
                """))
        .isEqualTo("playing at 1000, 0 stalls of 0");
  }

  @Test
  void aViewerWhoIsPausedAtTheEndMaySeek() {
    assertThat(
            run(
                "startsAt(1000); runTo(2000); playhead.paused = true; runTo(70_000); player.seek(12_000, now);"))
        .isEqualTo("paused at 12000, 0 stalls of 0");
  }

  @Test
  void afterTheEndTheShowIsTheViewersToReplay() {
    assertThat(run("startsAt(-100_000); runTo(2600);")).isEqualTo("playing at 2000, 0 stalls of 0");
  }

  private static String bytesOf(SiteMessage message) {
    ByteBuffer bytes = ByteBuffer.allocate(SiteCodec.size(message));
    SiteCodec.encodeHead(message, bytes);
    return Arrays.toString(bytes.array());
  }

  private static String run(String story) {
    return String.valueOf(page.run(RIG + story + "return seen();"));
  }
}
