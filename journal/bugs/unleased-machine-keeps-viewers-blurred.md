# A machine with no lease kept its viewers on the base layer

**Found by** an independent model tester of sites of several machines.

**How it showed.** Two machines of a site could not reach each other. The viewers of the one that was not the keeper got no sharp tile for the 45 s of the cut, beside an empty neighbor.

**Cause.** Only the auction looked at the lease. Viewers, neighbors, steering and the router were told that all was well.

**Fix.** After 5 s with registrars and no lease, the machine counts as cut off for all of them, and is not ready. To react at once would move viewers at each change of keeper.

**Test.** `SiteConditionTest.aLastingLackOfALeaseCountsAsCutOff`.
