# A healthy disk was said not to answer

**How it showed.** Once, after a start that was short of CPU, a site warned that its local disk did not answer.

**Cause**, by reading; it was not seen again on real processes. The cache measured the disk's silence on the clock, so time in which the whole process did not run counted against the disk. Only later reads or writes cleared the warning, so on an idle site it stood for a minute.

**Fix.** Gaps between the cache's own ticks do not count, and the warning ends when the disk has finished its work.

**Tests.** `FailingPartsOfTheCacheTest.aDiskIsNotBlamedForTheTimeInWhichTheCacheHadNoCpu` and the one after it.
