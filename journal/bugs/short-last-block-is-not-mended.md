# A cache file that is cut within its last block is not mended

**Found by** an independent model tester of the last fixes, on real processes, in two of two runs.

**How it shows.** The show is listed at 100%, and with the origin down a viewer stalls.

**Cause.** [The check for short files](warm-leaves-torn-show.md) goes by `DiskLedger.blockBytes`, which rounds up to 4 KiB.

**Fix.** An extent's header has its exact length, and a shorter file counts as empty.

**Test.** `WarmIT#alsoTheEndOfAFileThatAPowerCutHasLeftShort`, by one byte, and `DamagedExtentsTest#aFileThatHasLostItsEndCountsAsFullNoMoreThoughItGrowsAgain`.
