# A store that is moved back saves a deleted viewer

**Found by** an independent model tester of the trace stores.

**How it showed.** A store confirmed deletes in a new folder, and went back to the old one within five minutes. It voted at once, and a deleted viewer heard saved.

**Cause.** The old folder still matched its mark in `/dev/shm`.

**Fix.** Both peers hold [the new folder's claim](moved-store-votes-twice.md), so the old one must catch up and claim the id again.

**Cost.** As there.

**Test.** `DiskIdentityTest.aMoveThatIsUndoneSavesNothingUntilTheOldFolderHasCaughtUp` and `RandomMovesAndClocksTest`.
