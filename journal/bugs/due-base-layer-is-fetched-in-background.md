# A base layer that a viewer waits for is fetched in the background

**Found by** a log of every request in three random schedules with late starts: 140,005,790, 310,002,310 and 310,003,058.

**How it showed.** A viewer came to a site that had its show open, but not its segment. In the first schedule the request passed two owners with no deadline, and the origin sent sharp tiles before it. The answer took 1.3 s, and the viewer stalled for 0.3 s. A seek could do the same.

**Cause.** The site told its cache of the new playhead at once, and missed the base layer only in its next clearing. By then the cache had begun to read ahead of that playhead, in the lowest class. The deadline joined a request that had already left.
A cold site was spared, since it asks for the first segment together with the catalog.

**Fix.** At a start and at a seek, the site asks for the next base layer, by its deadline, before it announces the playhead.

**Not built.** To read ahead only from 5.5 s on would not help a viewer who fails over with a full buffer. To [renew the request](fetch-keeps-stale-deadline.md) would fetch each such segment twice.

**Wrong guess.** These starts were blamed on cold sites with slow cores. The last two schedules are still late, since their owners are slow or hung.

**Cost.** A viewer who seeks again within one tick can cause a fetch in vain.

**Test.** `LateFetchTest.theCacheHearsOfAnArrivalsDeadlineBeforeItReadsAhead` and `andOfASeeksDeadline`.
