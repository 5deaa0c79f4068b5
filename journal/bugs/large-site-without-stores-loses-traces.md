# Viewers of a site of many machines never save through another site

**Found by** a tester of the sites, on real processes.

**How it showed.** A site of seven machines could not reach the stores. Its 14 viewers dialed the same four siblings in every round and never the neighbor, and most of their chunks were never saved.

**Cause.** A round took the four nearest sites, and siblings are the nearest.

**Fix.** A round spreads its four dials over the whole list, and the next begins one further on. A first fix took both ends of the list; a second reader saw that failed sites are last in it.

**Test.** `UploadRouteTest.orTheFarthestIfManyNearOnesCannot`.
