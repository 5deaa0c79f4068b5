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

**Not tried.** A site could keep what has come of an answer that it gives up. An origin could learn its rate from the delays that sites see.

**Test.** `NarrowOriginsTest.norWhenAllJoinInOneSecond` is marked as a known bug.
