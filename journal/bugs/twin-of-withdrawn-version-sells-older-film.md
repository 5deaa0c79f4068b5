# The twin of a withdrawn encoding put an old film back on sale (fixed)

**Found by** an independent model tester of the changes to the shop, within half an hour of [that change](../versions-of-a-title.md). A title sold a remaster. The old film was published again by mistake, with a twin, and its new id was unpublished. The title then sold the old film's first show.

**Cause.** The twin kept the first place in the title, and stood for the only show in H.264 that it had left.

**Fix.** An unpublishing moves such a twin back to that show's place. It costs nothing.

**Not chosen.** To ignore every twin's place is simpler, but would change at the upgrade what some titles of 0.7.0 sell.

**Test.** `VersionTest.theTwinOfAWithdrawnEncodingDoesNotPutItsOldFilmFirst`.
