# Adding AV1 or a plain rendition sold the uncut film again

**Found by** an independent model tester of corrections and notes.

**How it showed.** After a cut, the film was published with `--codec av1` or `--plain`, or only repaired. That exited with 0, and the song that was cut was on sale again.

**Cause.** Every commit made its show the title's newest.

**Fix.** `Lineage.ahead`: a further codec leaves its film where it is, and no show passes a correction of its own film. Repeating the correction then brings it the twin or the rendition. See [the decision](../versions-of-a-title.md).

**Cost.** To go back to the uncut film, unpublish the correction. A show that is placed behind another is listed with that one's date.

**Test.** `RandomVersionsTest`, `CorrectionsIT.aRenditionAndATwinReachACutShowWithoutSellingTheWholeFilm`, `VersionTest.aCutOfTheLastReleaseStaysOnSaleWithItsNotes`.
