# Viewers who lose their region stall behind narrow origins

**Fixed** in part in 0.6.0, and at the size that first failed in 0.6.1. **Found by** simulating [the next target](../next-target.md).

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

**The first fix was not enough.** Its test had eight shows. `scenarios/narrow/lost-region.yaml` has the first run's 10,000 viewers, 24 sites, 1,000 shows and origins, and still stalled for 148 s. A log of every request showed four more causes. Each row is one run, on top of the last.

| Step | Stalled, s | Slowest to resume, s |
|---|---|---|
| As it was | 148.5 | 7.0 |
| Gossip [counts base layers](site-with-only-base-layers-is-overlooked.md), and [stale deadlines](fetch-keeps-stale-deadline.md) are renewed | 149.0 | 7.0 |
| Catalogs come from sites too, and a site that has asked for its share takes the origins for narrow | 36.3 | 6.7 |
| A second site that has the show stands in for a dead one, and catalogs go through owners | 19.1 | 6.1 |
| A refusal does not keep others from what a site has, and a share is 0.2 s of the origins' rate, not 0.5 | 0.6 | 2.2 |
| An owner's own fetch of a catalog goes through owners too | 0 | 2.1 |
| A later build, with other fixes to sites and players | 0.07 | 2.1 |
| Due base layers go [by their deadlines](due-base-layer-is-fetched-in-background.md) and [in stripes](busy-far-origin-gets-no-stripes.md) | 0 | 2.1 |

- Catalogs, of 230 kB each, were two thirds of the urgent bytes that the origins sent. They had no owner, since only an origin can say that a show is gone. That now holds only while the origins are wide, or have denied the show. The control log tells every site of an unpublished show anyway.
- Warm sites had never seen a queue, and all their requests left before a ping could show one.
- A quarter of the sites that had a show were in the lost region, and an urgent fetch went from a dead site straight to an origin.
- A busy owner refuses a due base layer that it would have to fetch. Its asker then avoided it for up to 16 s, also for shows on its disk.

With a patch that gave the sites what placement would have, nobody stalled even before these steps, and the slowest resumed after 1.6 s. So the fault is that of a fleet that is new, or whose disks are too small for placement.

**Cost.** `worst5_db` falls from 31.3 to 29.9, probably because viewers who stalled now play the base layer. Behind narrow origins, a show that was deleted from the origins' folders by hand can still be opened from another site's copy.

**Limits.** All these runs have one seed, and the 0.07 s were not traced, so chance may have ended them. If no living site has the show, the origins must still carry all that the owners lack. Sharp tiles are not fetched this way, so these viewers' picture stays blurred.

**Test.** `LostRegionFillTest`, and eight in `ThroughOwnersTest`.
