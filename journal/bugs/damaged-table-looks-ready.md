# A store with a damaged file calls itself ready

**Found by** an independent model tester of the core.

**How it showed.** Every full read of the store failed, while `lumen status` exited with 0 and an export used the third store.

**Cause.** The failure went to the request alone.

**Fix.** The storage remembers it, and the store is not ready from then on, and names the file.

**Cost.** None. Damage is still found only when something reads it.

**Test.** `RocksStorageTest.aDamagedTableIsAnErrorAndNotAShortRead`.
