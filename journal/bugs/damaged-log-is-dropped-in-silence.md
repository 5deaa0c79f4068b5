# A damaged log loses a store's later entries without a word

**Found by** the model that chose the engine.

**How it showed.** A store whose log had a damaged record started without all later ones, and told nobody.

**Cause.** The engine was always opened in the mode that stops at the first damage.

**Fix.** It is first opened in the mode that forgives only a log that is cut short. If that fails, the store opens as before, and warns in its log and in `lumen status`. Its mark no longer matches, so it votes only when it has copied the entries from both peers.

**Other ways and wrong guesses.** Skipping only the damaged record would leave a gap below a stream's head, which no peer would ever fill. Each saved chunk has a second copy, so the later records are dropped and copied back.

**Cost.** None.

**Test.** `RocksStorageTest.aDamagedLogLeavesAnOldDiskWithNoGaps` and `aLogThatACrashCutShortIsNoDamage`.
