# An emptied cache was listed as warm, and its base layer was not copied again

**Found by.** An independent model tester of the shows.

**How it showed.** After a site's cache folder was emptied, `warm` listed 100%, and a viewer stalled once the origin was down.

**Cause.** The cache forgot only the one file that a read had missed.

**Fix.** It lists the folder again before it answers `warm`, and a second after a read misses a file that should be there.

**Cost.** The cache's writes wait for each such listing.

**Test.** `WarmIT.anEmptiedCacheIsNotListedAsWarm` and `DiskTruthTest`.
