# An export during an upgrade from 0.6.1 lacks a group, with status 0

**Found by** an independent model tester of restores, on real processes.

**How it showed.** With a cluster file from before the second group, exports and backups left that group out. Release 0.6.1 had refused the same file.

**Cause.** Until `upgrade finish` the log's map has no trace groups, so the commands went by the file, and no longer read the stores' own list.

**Fix.** Until the log has taken the stores over, a read compares its groups with that list. One that it lacks makes the export incomplete, and the backup fail.

**Cost.** One more request to a registrar.

**Test.** `MergedReadTest.aGroupThatOnlyTheStoresOldListHasIsAGap`.
