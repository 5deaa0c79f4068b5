# Viewers of a site of many machines never save through another site

**Found by** a tester of the sites, on real processes.

**How it showed.** A site of seven machines could not reach the stores. Its 14 viewers dialed the same four siblings in every round and never the neighbor, and most of their chunks were never saved.

**Cause.** A round took the four nearest sites, and siblings are the nearest.

**Fix.** A round takes the nearest and the farthest in turn.

**Test.** `UploadRouteTest.orTheFarthestIfManyNearOnesCannot`.
