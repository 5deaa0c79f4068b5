# An unpublished title counted only its plays in AV1

**Found by** an independent model tester of the storefront.

**How it showed.** After `unpublish`, the title's plays fell from 4 to 1, with nothing missing.

**Cause.** With nothing on sale the reports took the newest entry, which was the twin.

**Fix.** `ShowCatalogue.version` pairs twins whether or not they are on sale, and the last unpublishing leaves the version that was sold last as the newest. See [the decision](../versions-of-a-title.md).

**Cost.** None.

**Test.** `VersionTest.anUnpublishedTitleStandsForTheVersionThatItSoldLast`, `RandomVersionsTest`.
