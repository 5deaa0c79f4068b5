# Viewers who lose their region stall behind narrow origins

**Found by** simulating [the next target](../next-target.md). It is open.

**How it shows.** On-demand viewers fail over to sites that do not hold their shows. With 20 Mbps of origin for each site, 2,471 such viewers stalled for 193 s in all, and resumed after up to 7.0 s. With the base layers placed at their owners, the stalls came to 4.7 s, and the slowest resumed after 4.1 s. With origins of no limit, nobody stalled.

**Likely cause,** from reading. `SourceOrder` sends a base layer that is due to the origins, unless they have lately shown a queue. Behind warm sites they are idle until the crash, so every refuge turns to them at once. Nor does a site ask one that merely holds the show.

**What might cure it.** Ask a site that holds the segment at the same time as the origins, for only what it has. Gossip already says which sites hold each show.

**Test.** `LostRegionFillTest`, which is expected to fail.
