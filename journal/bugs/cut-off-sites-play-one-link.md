# One link plays at two sites that hear neither a registrar nor each other

**Open.** It is what is left of [one link at two sites](two-sites-play-one-link.md).

**How it shows.** Two players of one viewer both get the base layer, for as long as their sites share no registrar that answers and exchange no claims. That is so if they are cut off from each other, or are not near each other: more than two hops apart, or beyond the 16 sites at two hops that a site deals with. Neither gets a grant without its seat.

**Why no fix is possible for sites that are cut off.** Take three histories in which sites A and B hear nobody but their viewers.

1. The viewer plays only at A. A must serve it, since the base layer is promised to outlast the registrars.
2. The viewer plays only at B. B must serve it.
3. It plays at both. A and its player receive just what they did in the first history, and B and its player what they did in the second. So both serve.

One of the two promises has to give, and stopping every viewer whenever the registrars are down is the worse. Sites that are far apart could be mended, if operators let every site reach every other. That was not done.

An independent model reviewer found that the third history needs the players to be cut off from the other's site too. If one reaches both, its standby could carry its claim there. That is not built.

**Test.** `RivalSessionsTest.onePlayerOfAViewerPlaysAtSitesThatHearNeitherRegistrarsNorEachOther`.
