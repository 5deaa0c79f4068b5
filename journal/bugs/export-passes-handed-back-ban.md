# Exports gave out a viewer whose delete a site had handed back

**Found by** an independent model tester of [an earlier fix](restored-stores-undo-delete.md).

**How it showed.** Stores with 80,000 viewers were put back from older copies. After 17 s they refused a deleted viewer again, and `lumen_traces_unpurged_deletes` was 0. An export and a backup still held that viewer's chunks, which went after about 68 s.

**Cause.** A ban that is handed back has no name until `BanSweep` has found the viewer. Reads and crowd maps went only by deletes with names, and the gauge did not count the search.

**Fix.** They go by nameless bans too. Only a restore still reads such chunks, to name and count them. The gauge is one higher while the search lasts.

**Cost.** While the stores hold a nameless ban, a read hashes the name in each chunk (not timed). Such a store searches after each start, so the gauge is then above 0 for a while.

**Test.** `FinalDeleteTest.aBanWithoutANameHidesItsViewerAndCountsAsUnpurgedDuringTheSearch` failed before the fix. It does not cover crowd maps.
