# Good tickets heard "unknown show" just after a show was published again

**Found by** an independent model tester, with MinIO.

**How it showed.** A player that started as `publish` exited with 0 heard that the show had been unpublished, in 4 of 10 rounds.

**Cause.** `unpublish` tells every node, but `publish` only had the origins look at their storage. A site learned of the return in its next round of news, up to 2 s later. That does not depend on a bucket.

**Fix.** If the show has ever been unpublished, `publish` then reads the origins' rules, and sends the sites the return that it finds there. It makes no rule of its own, so it cannot undo a later unpublishing.

**Cost.** Every publish reads the rules after the origins' look, and one of a returning show then asks each site once. A silent node holds up each of those steps for 3 s.

**Limit.** A publisher that can tell no node [can only wait](unannounced-return-is-late.md).

**Test.** `RepublishIT.publishingTellsTheSitesOfAReturn`.
