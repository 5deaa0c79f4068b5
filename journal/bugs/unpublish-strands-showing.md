# An unpublishing strands a coming showing

**Found by** an independent model tester who followed the manual.

**How it showed.** After a new version was published, the advice was to unpublish the earlier id. A showing of that id stayed on the list, though none of its tickets worked.

**Cause.** `unpublish` did not look at the schedule.

**Fix.** It refuses while a public showing of the version is not over, and names it. Private showings hold nothing up, since there may be thousands, and nor do silent origins, since a takedown may be urgent.

**Test.** `WholeFilmTest.aShowWithAComingShowingStaysUntilThatIsCancelled`.
