# A restore trusts an old copy of another group's disks

**Found by** an independent model tester of the fixes of trace groups.

**How it showed.** With two groups, Ann uploads to the first. Make a backup, copy the second group's folders, and delete Ann over HTTP. All stores lose their disks. Start the second group from the copies, and the first empty. With the site down, `traces restore` brings her 5 chunks back and exits with 0, though it says to run it again when the site answers. If both groups start empty, it refuses.

**Cause.** `Restore.checkNoDeleteIsMissed` is content if any one group has come as far as at the backup. That shows neither that it has the later deletes, nor that the other groups still hold their chunks.

**Fix.** Every group of the cluster must have come as far as at the backup. The first fix had left this gap on purpose, for fear of blocking the restore of a removed group, but that group is no longer asked.

**Test.** `TraceBackupsTest.oneGroupThatHasLastedDoesNotVouchForAnEmptyOne`.
