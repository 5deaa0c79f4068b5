# A heat map said "Fewer than five viewers" until it was asked for again

**Found by** an independent model tester of the pages.

**How it showed.** 11 of 60 seconds had no map, though 12 had watched the whole show.

**Cause.** A store answered with the maps that it had built while they watched, and only then built them again.

**Fix.** A request over HTTP waits for the new build, unless the window is settled or the store is too busy.

**Cost.** A heat map of a show that few have watched builds each of its windows, at up to 80 a second.

**Test.** `CrowdMapsTest.aRequestThatAsksOnlyOnceGetsTheLatestViewers`.
