# One store on a later copy of its folder erases traces that were saved since

**Found by** an independent model tester of restores, on real processes.

**How it showed.** A show's traces were deleted on Tuesday, the cluster was put back to Monday, and viewers saved more. Then one store started on Tuesday's copy of its folder. All three erased the new chunks, and the export exited with 0.

**Cause.** A delete took every lower generation, the restored log saved in the old generation again, and stores took deletes from each other. The [rule against that](returning-store-erases-later-traces.md) held only for a disk that had been replaced.

**Fix.** A delete [names what it erases](../named-erasures.md), and each store takes it from the log alone. A peer's delete of release 0.7 counts only as a note that a generation is closed.

**Cost.** A store that cannot hear the log keeps a deleted show's bytes until it does, and gives no crowd maps meanwhile. Disks turn to format 4. Before `upgrade finish` the stores still behave as 0.7 did.

**Test.** `LostBranchTest.aDiskWithOneThatTheLogHasLostErasesNothingAtItsPeers`, `RandomBranchesTest`.
