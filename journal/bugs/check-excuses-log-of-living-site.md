# The checker excused the short log of a site that was never killed

**Found by** an independent model tester of the nodes and the checker.

**How it showed.** A site that had been paused for 0.1 s overbooked its link. With the second half of its log removed, or all of it, `lumen check` exited with 0.

**Cause.** As for [stores](check-passes-chunks-on-no-store.md), any fault on the site explained a gap.

**Fix.** A log may be short or missing only if the site was killed after the last dial that this incarnation answered.

**Not enough.** Asking only for some kill would still excuse the incarnation that a restart began. The time of the dial is used, and not that of the Welcome, since a Welcome can be long on its way.

**Test.** `MissingEvidenceTest.refusesAShortLogOfAnIncarnationThatWasNotKilled` and `refusesALostLogOfAnIncarnationThatWasNotKilled`.
