# A machine on an old disk forgets a sibling's large floor

**Found by** reading the second fix for [an overbooked link](paused-machine-overbooks-link.md).

**How it shows.** In virtual time, a site's capacity is raised, one of its two machines is cut off, and the capacity is lowered again. The other starts on a copy of its data folder from before the rise. It sets 36% aside for a floor of 50%, so the two promise 114% until the cut ends. Grants alone still fit.

**Cause.** The data folder notes the largest floor, and nothing shows that the note is old.

**Failed attempt.** To distrust the note and always set an equal share aside closes this, but stalls every viewer of a machine that merely restarts beside three dead ones. That takes no edit and no restore, so it is the worse bug. The map could carry the largest capacity instead, which changes its format.

**Fixed** in 0.7.0 by [fixed shares](../fixed-shares.md). No machine works out another's part, a share does not depend on `capacity`, and a machine has none until it has caught up with the log.

**Test.** `ShareFollowerTest`, and `MapApplyTest.aMachineThatHasSharedItsLinkTakesNoneOfItOnAnOldDiskAlone`.
