# A restart took a site whose only neighbor was down (fixed)

**Found by** an independent model tester of the operator's tools. `restart --skip s2` restarted s1, whose only neighbor s2 was down, because a third site listed s1. No stall was seen.

**Cause.** A site's stand-ins were the links of both directions, but a drain sends viewers only to the neighbors that the site itself lists.

**Fix.** Only those stand in. The waves still keep sites apart by the links of both directions.

**Cost.** None.

**Test.** `RollOutPlanTest.aSiteThatOnlyListsAnotherDoesNotStandInForIt`.
