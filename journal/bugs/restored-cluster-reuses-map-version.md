# After a restore, one `map_version` stands for two maps

**Found by** an independent model tester of the operator's tools.

**How it showed.** Stop the cluster at map 1, and copy its data folder. One operator applies map 2, and the cluster is then restored from the copy. A second operator pulls, lowers a site's `link_mbps` from 500 to 100, and applies, which is map 2 again. `map pull` tells the first that the cluster has no later map. Her next `map apply`, of another key, exits with 0 and sets the link back to 500. Without the restore it stays at 100.

**Cause.** A rebuilt log skips indexes but not map versions, and a file holds only the version. `MapCommand.pull` and `MapRollOut` compare that alone.

**Fix.** `apply` and `pull` note the digests of the file's last six maps in a comment. If the cluster has another map under one of those versions, `apply` refuses and `pull` takes it.

**Not chosen.** A key in the file, which nodes of 0.6.0 would refuse. Skipping versions at a rebuild, since a restored disk image looks like a reboot.

**Limit.** A tool that drops comments leaves only the version to go by.

**Test.** `MapApplyTest.aVersionThatARestoreHasGivenOutAgainIsNotTakenForTheFiles`.
