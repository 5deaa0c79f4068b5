# A rush behind sources with little to spare can still stall

**Open,** for the first seconds only. **Found by** a sweep of the origins' rate. The collapse behind origins with no `link_mbps` [is fixed](../narrow-origins-on-sockets.md).

**How it shows.** The aim is no stall while the sources can send 1.3 times the base layers and their indexes. Audiences that join over 8 s meet it behind origins, a plain bucket and nginx, in single real runs. These do not:

| Case | Stalled, s |
|---|---|
| Four simulated viewers join four shows within one second, and origins have `link_mbps` | 0.1 to 0.4 |
| The same, with no `link_mbps` | 9 to 14 |
| Twelve real viewers join three sites almost together, behind a plain bucket of 5.2 Mbps | 5.9 |

In the model of twelve sites behind nginx at 1.5 times, 48 of 540 base layers are late, all in the first 20 s.

**Causes.**

- A newcomer needs the catalog and two base layers within about 2 s, which is over twice the steady rate. Without `link_mbps`, nobody orders the sites' fetches, and TCP's timers take the rest.
- No ping shows the link behind nginx, so a site learns its rate only from packs that nginx then fetches to their end.

A trace of the simulated rush shows players trying second and third sites after 1.2 s. Each of those, and each owner on the way, fetches the show's catalog too.

The plain bucket was traced once, with all nodes and players on two cores, where viewers stalled for 8.7 s in all. The three viewers that were followed stalled only at their start. The first site had two base layers 0.65 s after its first request.
The second had been fetching ahead from then on, yet its viewers lost most, at 1.4 to 1.8 s each. So the likely cause there is processes that start short of CPU, and not the bucket.
One run on six cores stalled for 0.3 s in all. Only the first site's four viewers did, by up to 0.15 s each.

**Tried.** In a log of the simulated rush, a base layer that an origin could send in 0.4 s took 1.0 to 2.3 s, since two or three shared its link and lost packets. Few were sent twice. So a patch made one site the fleet's owner of all base layers, and had it start them in the order of their deadlines. These are means over seeds 7 to 14 of the test's scenario.

| Who orders the fetches | Stalled, s | Worst seed, s |
|---|---|---|
| Nobody | 10.7 | 15.7 |
| One site, with one at a time for each origin | 34.7 | 42.4 |
| One site, at 85% of the rate that its samples show | 5.5 | 8.2 |
| The same, at 100% | 18.0 | 50.4 |
| The same, at 115% | 37.2 | 73.4 |
| The origins, with `link_mbps` | 0.8 | 3.4 |

One at a time probably leaves the link idle for each request's round trips. Pacing halves the stalls at best, and an error of 15% in the rate makes them far worse, so none of it was kept. Even origins that know their rate stalled for over 0.05 s in 19 of 32 seeds. With twice the base layers' rate and no `link_mbps`, 5 of 32 seeds did, for up to 0.7 s.
[Renewing stale deadlines](fetch-keeps-stale-deadline.md) cannot help, since these origins have no queue.
[Asking by deadline at a start](due-base-layer-is-fetched-in-background.md) and [stripes](busy-far-origin-gets-no-stripes.md) changed none of 16 seeds, with or without `link_mbps`.

**Not tried.** A site could keep what has come of an answer that it gives up. An origin could learn its rate from the delays that sites see.

**Outcome.** It stays open only for a show that the sites have not [mirrored](../base-mirror.md). With the mirror filled, the same rush does not stall. That page also says why an origin cannot well learn its rate.

**Test.** `NarrowOriginsTest.norWhenAllJoinInOneSecond` is marked as a known bug.
