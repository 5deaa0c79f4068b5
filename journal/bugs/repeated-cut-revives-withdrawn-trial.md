# Repeating a cut put a withdrawn trial back on sale (fixed)

**Found by** an independent model tester of the changes to the shop, within half an hour of [that change](../versions-of-a-title.md). The same cut had been tried on the film at other rates, and unpublished. Repeating the first cut's command made the trial again, and the title sold it, with status 0.

**Cause.** A repeat took the first recipe that matched among all encodings of the film, the newest first.

**Fix.** The recipes of the show on sale come first. It costs nothing.

**Test.** `VersionTest.aCutStemsFirstFromItsOwnSourceAndNotFromThatOfAWithdrawnTrial`.
