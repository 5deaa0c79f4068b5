# A site that is removed and added again hides its old records from deletes

**Found by** an independent model tester of the operator's tools.

**How it showed.** A dead site was taken out of the map, and `viewings` named it and exited with 3. `map apply` then added it again at another address, where it started on an empty folder. Nobody had run `--forget-site`, yet `viewings` and `traces delete --viewer` exited with 0, and the viewer's record stayed on the old machine. After the same move in one `map apply`, both exit with 3.

**Cause,** by reading. `MapRollOut.noteDisksLeftBehind` compares only the last map with the next, and the log's note of a used disk has no address.

**Fix.** None of its own was needed. [The fix for a move by copied files](site-moved-by-files-strands-records.md) has each site note where it runs, and that note outlasts its removal from the map. So the site that returns elsewhere marks its last place as left behind.

**Test.** `MapApplyTest.onlyWhereASiteRunsCountsWhateverMapsCameBetween`.
