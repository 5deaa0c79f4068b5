# A viewing that slept counted on two days

**Found by** an independent model tester of the storefront.

**How it showed.** A headset slept over midnight, and the second day's report counted the evening's songs again.

**Cause.** Each line dated the viewing by the player's age, whose clock stands during a sleep, and the last line won.

**Fix.** The first site tells the player the time, and every report repeats the start. Of older players' lines, the first dates the viewing. See [the decision](../played-parts.md).

**Cost.** 8 bytes in a report. After a long sleep, the rest of an older player's viewing may still be listed as one of its own.

**Test.** `ViewingsTest.aLaterLineDoesNotMoveTheStart`, and `RandomPlaysTest.aRecordHasExactlyTheSecondsThatWereDrawnAndOneStart`.
