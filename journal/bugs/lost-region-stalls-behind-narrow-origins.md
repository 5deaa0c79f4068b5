# Viewers who lose their region stall behind narrow origins

**Fixed** in 0.6.0. **Found by** simulating [the next target](../next-target.md).

**How it shows.** On-demand viewers fail over to sites that do not hold their shows. With 20 Mbps of origin for each site, 2,471 such viewers stalled for 193 s in all, and resumed after up to 7.0 s. With the base layers placed at their owners, the stalls came to 4.7 s, and the slowest resumed after 4.1 s. With origins of no limit, nobody stalled.

**Cause.** No site asked one that merely had the show, so every base layer came from the origins. In a trace of the test, their queue grew to 6 s.
A base layer that had waited at its owner until it was due was then asked of the origins again, and players tried further refuges, so the origins sent 1.65 copies.

**Fix.** Gossip now tells what a site has on disk apart from what is watched there. A site with at least nine tenths of a show is asked for base layers before the fleet's owner, and in the same rank (`Owners.keeper`).
So the rules for slow, busy and dead owners hold for it, it fetches what it lacks after all, and requests are unchanged. Asking it at the same time as the origins was not built, since that would take no load off them.

| The test's scenario, simulated | Seeds | Stalled, s | Copies |
|---|---|---|---|
| Before | 1 | 0.03 | 1.65 |
| After | 1 and 2 | 0 | 1.21 |
| After, with no `link_mbps` | 1 and 2 | 0 | 1.47 |

**Limits.** The run with 2,471 such viewers was not played again. Gossip counts sharp tiles, so a site that has only the base layers is asked only if it is an owner; the table was taken while gossip counted base layers. If no living site has the show, the origins must still carry all that the owners lack. Sharp tiles are not fetched this way, so these viewers' picture stays blurred.

**Test.** `LostRegionFillTest`, and two in `ThroughOwnersTest`.
