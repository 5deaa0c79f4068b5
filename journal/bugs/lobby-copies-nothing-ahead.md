# A site copies nothing ahead for a viewer in a lobby

**Found by** an independent model tester of recorded histories.

**How it showed.** A viewer spent 30 s in a private showing's lobby, or paused. Then the origins crashed, and it stalled, while one who had played meanwhile did not.

**Cause.** The cache forgot a playhead a second after it had come to a segment, and copied only from those that it knew.

**Fix.** The site tells the cache of a standing viewer once a second. That counts only for the copying, and not as watched time, a crowd or a need for rate.

**Cost.** Standing viewers share the copying's 30 segments a second, and its room on disk, with those who play.

**Test.** `BaseBackfillTest.theShowOfAViewerWhoStandsStillIsCopiedToo`, and `OddViewersTest.theCacheKeepsHearingOfAViewerInALobbyButNotAsOneThatPlays`.
