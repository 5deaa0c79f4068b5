# One link plays at two sites that nothing connects (a limit)

It is what is left of [one link at two sites](two-sites-play-one-link.md), of [sites that exchange no claims](far-sites-play-one-link.md) and of [sites that only others connect](chained-sites-play-one-link.md).

**How it shows.** Two players of one viewer both get the base layer, while their sites share no registrar that answers and cannot reach each other, a common site or a chain of nearby sites, and neither player knows and reaches the other's site. Neither gets a grant without its seat.

**Why no fix is possible.** Take three histories in which sites A and B hear nobody but their own viewers.

1. The viewer plays only at A. A must serve it, since the base layer is promised to outlast the registrars.
2. The viewer plays only at B. B must serve it.
3. It plays at both. A and its player receive just what they did in the first history, and B and its player what they did in the second. So both serve.

One of the two promises has to give, and stopping every viewer whenever the registrars are down is the worse.

The argument needs every path to be cut. That is the test's case. Three kinds of path are still unused, and were not tried: a chain of two or more sites in which one step is between far sites, an origin or store that both sites reach, and a player's dial of a site beyond its sites' neighbors.

Where only the players can meet, they may swap sites at the same moment and miss each other. In one of 30 simulated runs they did so twice, and both played for 13 s.

**Test.** `RivalSessionsTest.atSitesThatDoNotHearEachOtherOnlyAPlayerWithASeatGetsGrants` holds what is promised: both get the base layer, and only one with a seat gets grants.
