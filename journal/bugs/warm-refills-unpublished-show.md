# A warming put an unpublished show back on a site

**Found by.** An independent model tester of the shows.

**How it showed.** The show was unpublished during a warming, and the site fetched it again from an nginx cache.

**Cause.** The site dropped the show once. Nothing kept its cache from loading it again.

**Fix.** The cache loads no show that the access rules call unpublished, whoever asks.

**Test.** `WarmIT.anUnpublishedShowIsNotFetchedFromACacheThatStillHasIt`.
