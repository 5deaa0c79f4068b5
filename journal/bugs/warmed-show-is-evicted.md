# A warmed show was evicted with no `--replace`

**Found by.** An independent model tester of the caches and warming.

**How it showed.** In three ways. The catalogue's base layers pushed it out a minute after the site's start. A second warming evicted it, and kept a watched show. With two disks, a second warming evicted a third of it while one disk stayed 40% empty.

**Cause.** The site added up sizes when it took an order, but nothing protected what it had counted. A warmed show weighed as much as one viewing, and stretches took the disks in turn whatever room each had.

**Fix.** `WarmPlan` ranks the orders and the warmed shows, and those that fit are pinned. Eviction does not see pinned extents, writes pass over a disk that pins have filled, and unordered placement plans with the room that is left.

**Other ways.** A higher rank would lose to a large enough crowd. Fetching again without pins would have two orders evict each other for ever.

**Cost.** Less cache for viewing on demand while shows are pinned. Warmed shows may take 97% of `cache_disk_mb`, and no longer all of it.

**Test.** `DiskTierTest.aPinnedShowOutstaysWhatIsPopularOrPlacedUntilItLosesItsPin`, `aPinnedShowGoesToTheDiskThatHasRoom` and `WarmPlanTest`.
