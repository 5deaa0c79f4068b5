# A site that was refused its folder evicted the cache in it

**Found by.** An independent model tester.

**How it showed.** A second site was given a running site's data folder, and was refused. Files of the first one's warmed show were then gone.

**Cause.** The edge opened its cache before it claimed its folder. The cache surveyed the files at once, and evicted down to its own `cache_disk_mb`. The tester's settings were not kept, so a smaller limit is the likely trigger, not a known one. A missing tile is only fetched again.

**Fix.** The edge claims its folder first.

**Test.** `WarmIT.aSiteThatIsRefusedItsFolderLeavesTheCacheThereAlone`.
