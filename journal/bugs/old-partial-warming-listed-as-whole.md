# After an upgrade, a show that was half on disk was listed at 100%

**Found by** the model that fixed other bugs of shows, by reading.

**How it showed.** Version 0.4.0 [could end a warming](warm-evicts-itself.md) with part of the show on disk, and noted that size as the whole. The new version believed the note.

**Fix.** A note now says that it was checked. An older one counts against the size that the manifest gives.

**Cost.** That size is an estimate, so a whole show may be listed at a little under 100% until it is warmed again.

**Test.** `WarmIT.aWarmingThatVersion040NotedCountsAgainstTheWholeShow`.
