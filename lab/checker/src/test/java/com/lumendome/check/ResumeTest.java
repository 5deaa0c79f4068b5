package com.lumendome.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResumeTest extends GoodRecord {

  /** s1 crashes at 3 s, and Ann has enough base layer to play on whatever happens. */
  private void afterTheCrash(String lines) {
    viewerEnds(
        "dial 3.6s",
        """
      base 0.4s 0 3
      base 0.4s 0 4
      base 0.4s 0 5
      play 4s 2 2s base(2)
      play 5s 3 3s base(3)
      play 6s 4 4s base(4)
      play 7s 5 5s base(5)
      """
            + lines
            + "\nleave 7.9s\n");
  }

  @Test
  void acceptsThreeSeconds() {
    afterTheCrash("dial 3.6s 1 s2\nwelcome 3.7s 1 s2 b2\nflow 6s 1");
    assertHeld("resume", 0);
    assertThat(tally("resume").checked()).isOne();
  }

  @Test
  void rejectsAMillisecondMoreThoughAdmittedInTime() {
    afterTheCrash("dial 3.6s 1 s2\nwelcome 3.7s 1 s2 b2\nflow 6.001s 1");
    assertBroken("resume", "resumed 3.001 s after s1 crashed");
  }

  @Test
  void rejectsAViewerThatNeverMoves() {
    afterTheCrash("bid 4s 0 2");
    assertBroken("resume", "had not resumed");
  }

  @Test
  void countsAWipeOfARunningSiteAsACrash() {
    change("run.txt", "crash s1", "wipe s1");
    afterTheCrash("bid 4s 0 2");
    assertBroken("resume", "had not resumed");
  }

  @Test
  void aConnectionThatEndedBeforeTheCrashIsNoResumption() {
    afterTheCrash("dial 1s 1 s2\nwelcome 1.1s 1 s2 b2\nflow 1.2s 1\nclose 2s 1");
    assertBroken("resume", "had not resumed");
  }

  @Test
  void admissionIsEnoughWithTheShowsEndInTheBuffer() {
    afterTheCrash("base 2s 0 8\ndial 3.6s 1 s2\nwelcome 3.7s 1 s2 b2");
    assertHeld("resume", 0);
  }

  @Test
  void admissionIsEnoughWhilePaused() {
    viewerEnds("dial 3.6s", "pause 3.1s\ndial 3.6s 1 s2\nwelcome 3.7s 1 s2 b2\nleave 20s\n");
    assertHeld("resume", 0);
  }

  @Test
  void aViewerThatHadMovedAwayIsNotCounted() {
    viewer("close 3.71s 0", "close 2.9s 0");
    assertThat(tally("resume").checked()).isZero();
  }

  @Test
  void excusesAViewerThatLeavesWithinThreeSeconds() {
    viewerEnds("dial 3.6s", "leave 3.9s\n");
    assertHeld("resume", 1);
  }

  @Test
  void excusesAViewerWithNoSiteToGoTo() {
    fault("1002s crash s2");
    afterTheCrash("dial 3.6s 1 s2");
    assertHeld("resume", 1);
  }

  @ParameterizedTest
  @CsvSource({"6.6, 0", "6.7, 1"})
  void aFaultOnTheNewSiteStartsTheThreeSecondsAgain(String flowS, int violations) {
    change("run.txt", "site s1 10 s2", "site s3 10\nsite s1 10 s2 s3");
    fault("1003.65s crash s2");
    files.put("s3.site", "site s3 c3\nend\n");
    afterTheCrash("dial 3.6s 1 s2\ndial 6s 2 s3\nwelcome 6.5s 2 s3 c3\nflow " + flowS + "s 2");
    assertThat(tally("resume").violations()).isEqualTo(violations);
  }

  @ParameterizedTest
  @CsvSource({"6, 0", "6.001, 1"})
  void bytesThatASecondSiteSentBeforeTheCrashAreNoResumption(String nextS, int violations) {
    afterTheCrash("dial 1s 1 s2\nwelcome 1.1s 1 s2 b2\nbase 1.2s 1 6\nbase " + nextS + "s 1 7");
    assertThat(tally("resume").violations()).isEqualTo(violations);
  }
}
