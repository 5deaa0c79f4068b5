# A half-open standby keeps the player from a healthy site

**Found by** an independent model tester of the player library.

**How it showed.** Home lost power just as the standby had gone half-open. The resume took 8 to 10 s.

**Cause.** A standby was never written off, so its site was not dialed again until the connection was 10 s dead. The dial to home had also emptied the budget for such dials.

**Fix.** A standby that leaves a search's question open for 1.2 s is written off. A site that has not been dialed for 10 s [does not need a full budget](dead-site-uses-up-dials.md).

**Cost.** A long dropout of the viewer's own link costs one more dial.

**Test.** `RedialingTest.aSiteWhoseStandbyHasGoneHalfOpenIsDialedAnewInTimeToResume`.
