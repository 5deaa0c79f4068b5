# One link plays at two sites that nothing connects (open)

It is what is left of [one link at two sites](two-sites-play-one-link.md) and of [sites that exchange no claims](far-sites-play-one-link.md).

**How it shows.** Two players of one viewer both get the base layer, while their sites share no registrar that answers and cannot reach each other or one site that is near both, and neither player knows and reaches the other's site. Neither gets a grant without its seat.

**Why no fix is possible.** Take three histories in which sites A and B hear nobody but their own viewers.

1. The viewer plays only at A. A must serve it, since the base layer is promised to outlast the registrars.
2. The viewer plays only at B. B must serve it.
3. It plays at both. A and its player receive just what they did in the first history, and B and its player what they did in the second. So both serve.

One of the two promises has to give, and stopping every viewer whenever the registrars are down is the worse.

The argument needs every path to be cut. A path through two or more other sites is not used, and a player is not told of sites beyond its sites' neighbors. Either would have every viewer's claim, or dials, go to the whole fleet throughout an outage. Neither was tried, nor was a relay through an origin or store that both sites reach.

**Test.** `RivalSessionsTest.onePlayerOfAViewerPlaysAtSitesThatHearNeitherRegistrarsNorEachOther`.
