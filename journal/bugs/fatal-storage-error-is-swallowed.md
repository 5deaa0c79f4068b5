# A store runs on after a fatal error of its disk

**Found by** a model that read the code.

**How it showed.** It was not seen in a run. An error during an operator's request went to that request alone.

**Cause.** The node's loop hands a failure to the caller and goes on, here with an engine that was closed or behind.

**Fix.** The storage remembers the failure that ended it, and throws it at every later call. The next tick stops the node.

**Cost.** None.

**Test.** `RocksStorageTest.aStoreThatReopensWithLessThanItHadSyncedEndsForGood`.
