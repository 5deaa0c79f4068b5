# A site that had only a show's base layers was not asked for them

**Found by** reading the record of [the lost region](lost-region-stalls-behind-narrow-origins.md).

**How it showed.** A site copies the whole base layer of each show that is watched there. Behind narrow origins, other sites still fetched it from the origins.

**Cause.** Gossip had come to count only sharp tiles, for the sake of routing, and `Owners.keeps` read the same figure.

**Fix.** A base layer that a site has mostly copied gets an entry of its own in gossip, under the inverted bits of the show's id. Routing ignores it, and nodes of 0.6.0 pass it on as a show that they do not know.

**Cost.** Four bytes for each such show, so long lists are renewed less often. The lost region's scenario gains nothing, since its sites are warm.

**Test.** `HeldShowsTest`, and `ThroughOwnersTest.aSiteTellsOfABaseLayerOnceItHasCopiedMostOfIt`.
