# A title's delete misses a version that only a backup had

**Found by** an independent model tester of the operator's tools.

**How it showed.** Every node lost its disk, and only the newest version was published again. The delete exited with 0, and left the restored chunks of the older one.

**Cause.** Titles come from origins and sites, and traces outlast both.

**Fix.** The command asks the stores which shows they hold. It names each whose title nobody knows, and exits with 3.

**Other ways and wrong guesses.** Titles in the backup would not cover origins that lose their disks while the stores keep theirs.

**Cost.** A delete by title exits with 3 for as long as such a show has traces.

**Test.** `TraceStoresIT.aDeleteSaysHowMuchWentAndTakesATitleAndNoLookalikeOfAName`.
