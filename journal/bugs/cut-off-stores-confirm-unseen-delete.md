# Stores that have missed a restore confirm a delete that they never heard

**Found by** an independent model tester of restores, on real processes.

**How it showed.** The stores ran on, cut off, while the other nodes were put back. `traces delete --show` exited with 0, and the next export had all 30 chunks, with status 0.

**Cause.** A store compared only the index of the command's entry with its own. The restored log had used lower indexes again.

**Fix.** Commands and origins name the entry with its epoch, and a store answers only if its own copy has that entry and its disk has followed that copy. Given a bare index, it first reads the log.

**Cost.** One more request to a registrar for each export or delete.

**Test.** `LostBranchTest.storesThatHaveMissedTheRestoreConfirmNoEntryOfTheRestoredLog`.
