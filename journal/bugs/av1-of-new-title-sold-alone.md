# The AV1 show of a new title was sold alone until its twin arrived

**Found by** a model that listed the gaps of its own fixes.

**How it showed.** A film was published in both codecs, and its folders were copied to an origin that had no version of the title. The AV1 folder came first. Tickets that were sold before the other arrived never play on a device without AV1.

**Cause.** A copy [waited](av1-folder-sold-before-its-twin.md) only if it would take H.264 off sale. Nothing in a folder told half a pair from a film that is only in AV1.

**Fix.** The publish that completes a pair leaves the file `paired` in the AV1 show, whichever codec came first. An origin keeps such a copy off sale until the twin is on sale, or the copy has the file `av1-only`. Origins and `publish` had each had their own rule for what waits, and now share `FoundCopy`.

**Not chosen.** Having every AV1 show wait unless it has `av1-only`. A title that 0.6.0 published only in AV1 would then go off sale in a new catalogue.

**Cost.** A pair that was stored without the mark has it only once either codec is published again. Until then it must be copied with H.264 first.

**Test.** `TwinsIT.soItDoesIfItsTitleIsNew`. `aTitleThatWasOnlyEverInAv1IsSold` covers the opposite case.
