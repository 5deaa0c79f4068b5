# A site stayed ready after a bug in its cache

**Found by.** A model that read the code.

**How it showed.** It was not seen in a run. An error in a tick would end the cache's ticks without a word, and an exception in a task left it half done.

**Cause.** The cache's thread logged some failures and went on.

**Fix.** Its tasks and ticks run through `Background`, so any failure ends the process.

**Test.** `CacheTest.aBugInTheCacheCountsAsUncaughtWhichEndsANode`.
