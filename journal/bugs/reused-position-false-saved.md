# After a disk error, chunks on one store are called saved

**Found by** an independent model tester of the trace stores.

**How it showed.** One byte of a store's log was damaged and then one sync failed. 16 chunks that heard saved afterwards were on that store alone.

**Cause.** The store reopened its files in place. The engine replayed the log only up to the damage, so the store's own stream went back, and positions that its peers had confirmed got new chunks.

**Fix.** A failed write ends the store unless the disk is merely full. After any reopening, the engine's sequence number must be at least what was last synced, or the store ends too. It returns with a new stream, and catches up as an old disk does.

**Other ways and wrong guesses.** Ending on a full disk too would be simpler, but a full store must stay up to serve exports and to delete.

**Cost.** A disk error that passes now costs a restart.

**Test.** `RocksStorageTest.aStoreThatReopensWithLessThanItHadSyncedEndsForGood`.
