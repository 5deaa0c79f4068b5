# A revocation that was handed back ended a later ticket (fixed)

**Found by** an independent model tester. A restore lost a revocation, and the log was started without the one site that had it. The viewer bought a new ticket, which played until that site returned. The manual called this a limit, and the random histories excused it.

**The cause.** A ticket outlived only a revocation whose id it named, and no ticket of the restored log could name this one.

**The fix.** A ticket names the epoch of its sale, and a revocation that comes back is dated to the start of the generation. See [the decision](../positions-and-fences.md).

**Cost.** A ticket is 43 characters longer. The dates are a new table in the snapshot, so they wait for the gate, and a ticket of 0.7.0 names no epoch. [One case is left](hand-back-after-second-rebuild.md).

**Test.** `HandBackStoriesTest.aRevocationThatComesBackSparesWhatTheRestoredLogHasSold`, and the wider histories of `LogRestoreFaultsTest`.
