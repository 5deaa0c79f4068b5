# After a site's move is undone, every delete of a viewer exits with 3

**Found by** an independent model tester of the operator's tools.

**How it showed.** `map apply` gave a stopped site another address, and a second one put it back. The site started twice on its old folder, but `viewings` and `traces delete --viewer` still exited with 3. They named the address at which it never ran, and advised another restart, or erasing its folder.

**Cause,** by reading. `MapRollOut` notes the address that is left at each move, while `FormerAddresses` clears only those at which the site has run.

**Fix.** None of its own was needed. Since [the fix for a move by copied files](site-moved-by-files-strands-records.md), only a running site notes a place, so an address at which it never ran is never named. The fault was never released.

**Test.** `MapApplyTest.onlyWhereASiteRunsCountsWhateverMapsCameBetween`.
