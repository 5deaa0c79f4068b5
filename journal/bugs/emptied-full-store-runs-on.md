# A full store whose folder is emptied calls itself ready

**Found by** an independent model tester of the trace stores.

**How it showed.** The operator emptied the folder of a store that ran read-only on a full disk. It became ready with 20 of 100 chunks, and never copied the rest.

**Cause.** With room again it opened a new, empty database, and kept the heads of its streams in memory.

**Fix.** The check of [the sequence number](reused-position-false-saved.md) ends the store.

**Cost.** None.

**Test.** `RocksStorageTest.aStoreThatReopensWithLessThanItHadSyncedEndsForGood`.
