# A rush behind sources with little to spare can still stall

**Open,** for the first seconds only. **Found by** a sweep of the origins' rate. The collapse behind origins with no `link_mbps` [is fixed](../narrow-origins-on-sockets.md).

**How it shows.** The aim is no stall while the sources can send 1.3 times the base layers and their indexes. Audiences that join over 8 s meet it behind origins, a plain bucket and nginx, in single real runs. These do not:

| Case | Stalled, s |
|---|---|
| Four simulated viewers join four shows within one second, and origins have `link_mbps` | 0.1 to 0.4 |
| The same, with no `link_mbps` | 9 to 14 |
| Twelve real viewers join three sites almost together, behind a plain bucket of 5.2 Mbps. It was not traced | 5.9 |

In the model of twelve sites behind nginx at 1.5 times, 48 of 540 base layers are late, all in the first 20 s.

**Causes.**

- A newcomer needs the catalog and two base layers within about 2 s, which is over twice the steady rate. Without `link_mbps`, nobody orders the sites' fetches, and TCP's timers take the rest.
- A request that waits at an origin keeps its deadline when a more pressing viewer joins it.
- No ping shows the link behind nginx, so a site learns its rate only from packs that nginx then fetches to their end.

**Not tried.** A site could keep what has come of an answer that it gives up. An origin could learn its rate from the delays that sites see.

**Test.** `NarrowOriginsTest.norWhenAllJoinInOneSecond` is marked as a known bug.
