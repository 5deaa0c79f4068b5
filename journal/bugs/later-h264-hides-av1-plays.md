# A later H.264 show hid the plays of AV1

**Found by** an independent model tester of the storefront.

**How it showed.** A title was sold in AV1 alone, and then published in H.264. No id or title counted the earlier viewings.

**Cause.** The AV1 id now stood for the H.264 show, which those records do not name.

**Fix.** `Version.soldUnder` gives every id under which a version's tickets were sold, each for one version. Plays, viewings and heat maps ask for them all. See [the decision](../versions-of-a-title.md).

**Cost.** A report on a version with a twin asks the sites or stores twice.

**Test.** `ViewingReportsTest.eachViewingOfASharedTwinCountsForOneVersion`, `VersionTest.whatATwinSoldAloneCountsForOneVersion`.
