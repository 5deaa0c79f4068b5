# A machine that was down misses a new sibling's large floor

**Found by** an independent model tester of the last fixes, on real processes, in two of two runs.

**How it shows.** A machine is down while a copied file adds a sibling and raises `capacity`. It starts on the usual capacity, cut off from the others. The shares in the machines' status come to 107% of the link. Bytes were not measured.

**Cause.** `Siblings.wouldMissARise` lets a new machine's floor rise, on the ground that one who never heard it leaves it an equal share. Since [the floors are noted](paused-machine-overbooks-link.md), it leaves only the noted floor. With the first fix for that bug the sum was 86%.

**Fixed** in 0.7.0 by [fixed shares](../fixed-shares.md). A copied file adds no machine, and one that was down has no share until it has caught up with the log.

**Test.** `MapApplyTest.aMachineThatHasSharedItsLinkTakesNoneOfItOnAnOldDiskAlone`, whose machine is down while a sibling is added and `capacity` is raised.
