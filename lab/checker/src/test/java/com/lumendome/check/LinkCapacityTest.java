package com.lumendome.check;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkCapacityTest extends GoodRecord {

  /** 10 Mbps on the wire carry 29,381 bytes in 25 ms; the base layer and Ann take 27,500. */
  @Test
  void acceptsALinkThatIsJustFull() {
    change("s1.site", "bob 1000", "bob 1881");
    assertHeld("link_capacity", 0);
  }

  @Test
  void rejectsOneByteMore() {
    change("s1.site", "bob 1000", "bob 1882");
    assertBroken("link_capacity", "s1/a1 had promised");
  }

  @Test
  void countsBytesForOtherSites() {
    change("s1.site", "7500", "7500 881");
    assertHeld("link_capacity", 0);
    change("s1.site", "881", "882");
    assertBroken("link_capacity", "s1/a1 had promised");
  }

  @Test
  void scalesTheLink() {
    change("run.txt", "byte_scale 1", "byte_scale 0.5");
    assertBroken("link_capacity", "carries 4.701");
  }

  @Test
  void rejectsARateSoldAgainBeforeItsGrantEnds() {
    change(
        "s1.site", "bob 1000\n", "bob 2000 51.95s\ntick 51.925s 51.95s 7500\ngrant 9 eve 21000\n");
    assertBroken("link_capacity", "at 51925000");
  }

  @Test
  void rejectsTicksThatOverlap() {
    change("s1.site", "bob 1000\n", "bob 1000\ntick 51.92s 51.945s 7500\n");
    assertBroken("link_capacity", "at 51920000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "grant 1 ann 9999\n",
        "grant 1 bob 10000\n",
        "grant 2 ann 10000\n",
        "grant 1 ann 10000 74.53s\n",
        ""
      })
  void rejectsAGrantThatTheLogTellsOtherwise(String logged) {
    change("s2.site", "grant 1 ann 10000\n", logged);
    assertBroken("link_capacity", "s2/b2 logged");
  }

  @Test
  void excusesAGrantInAKilledSitesLostTail() {
    change("s1.site", "grant 7 ann 20000\ngrant 8 bob 1000\n", "grant 6 bob 1000\ngrant 7 a");
    assertHeld("link_capacity", 1);
  }

  @Test
  void stillAddsUpTheGrantsOfALostTail() {
    change("s1.site", "grant 7 ann 20000\ngrant 8 bob 1000\n", "grant 6 bob 2000\n");
    assertBroken("link_capacity", "s1/a1 had promised");
  }

  @Test
  void stillAddsUpTheGrantsOfALostLog() {
    files.remove("s1.site");
    viewer("51.925s 20000", "51.925s 30000");
    assertBroken("link_capacity", "s1/a1 had promised");
  }

  @Test
  void rejectsAGrantSentTwice() {
    viewer("piece 1.94s", "grant 1.93s 0 7 51.9s 51.925s 20000\npiece 1.94s");
    assertBroken("link_capacity", "twice");
  }

  @Test
  void rejectsMoreBytesThanGranted() {
    viewer("play 2s", "piece 1.95s 0 7 1\nplay 2s");
    assertBroken("link_capacity", "20001 in all where it allows 20000");
  }

  @Test
  void rejectsBytesUnderAnotherViewersGrant() {
    viewer("piece 1.94s 0 7", "piece 1.94s 0 8");
    assertBroken("link_capacity", "which it did not hold");
  }

  @Test
  void rejectsBytesSentAfterTheGrantEnded() {
    viewer("piece 1.94s", "beat 1.94s 0 51.926s 1 51.91s\npiece 1.94s");
    assertBroken("link_capacity", "not live");
  }

  @Test
  void rejectsAnUnloggedGrantFromBeforeTheEndOfAKilledSitesLog() {
    change("s1.site", "grant 7 ann 20000\ngrant 8 bob 1000\n", "tick 51.925s 51.95s 7500\n");
    assertBroken("link_capacity", "s1/a1 logged nothing");
  }
}
