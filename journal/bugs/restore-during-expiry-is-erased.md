# A restore during an expiry says "Restored", and the chunks then go

**Found by** an independent model tester of the operator's tools.

**How it showed.** A setting that was too low was raised, and the backup restored at once. In 3 of 7 runs chunks were missing afterwards.

**Cause.** A chunk that was due but not yet erased counted as held, so the restore added nothing.

**Fix.** See [the restored chunks that a returning store erased](restored-chunks-on-one-store.md).

**Cost.** As there.

**Test.** `ExpiryTest.aChunkThatIsRestoredBetweenItsExpiryAndItsErasureStays`.
