# One viewer's delete freezes all three trace stores

**Found by** an independent model tester of the trace stores.

**How it showed.** A viewer had given each of 190,000 chunks a viewing of its own. Its delete timed out, and meanwhile nobody's upload was saved.

**Cause.** Each viewing is a slot. The count and the erasure each sought every slot, in one turn of the store's only thread.

**Fix.** A delete erases at most 256 slots at once. Beyond that it marks the viewer's slots as abandoned, which hides them from every read in `Slots`, and the purge erases 64 a tick. `ChunkCount` counts in steps, and stops at 100,000.

**A first attempt** only capped the count. Another viewer's upload still waited 5.2 s, since 100,000 seeks take that long. With steps it waited 0.4 s.

**Cost.** A new kind of row, which exists only until the purge ends. Release 0.6.0 would not heed it, so go back only while `lumen_traces_unpurged_deletes` is 0.

**Test.** `PurgeTest.aViewerOfManyViewingsIsGoneAtOnceAndErasedInSteps`.
