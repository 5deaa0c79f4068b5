# A site that only a few could ever reach left the others stalled

**Found by** the model that mended [the same fault in a playing audience](cut-from-most-viewers.md), by reading. It was shown on the site's logic, and not on real processes.

**How it showed.** A site is cut off from nearly all its viewers before they come, and one reaches it. The others go to a neighbor that is full by count but has link for their base layers. It took half its capacity of them, and refused the rest.

**Cause.** The first site seems well and has room, and has lost nobody. To the neighbor these viewers look exactly like ticket holders who claim a need falsely.

**Fix.** Base layer for anybody comes before sharp tiles for anybody. A site takes on their word as many viewers as its neighbors together have room for and do not hear. They never take the reserve, and give way to a failover.

**A first fix** counted only the neighbor with the most such room, to limit false claims. With two such neighbors it refused 19 of 38 honest viewers, who then had no picture.

**Cost.** [False claims](false-claims-take-sharp-tiles.md) get as many base layers. Beside a few quiet neighbors, ticket holders who number over twice a site's capacity can fill its link with base layer, and leave few sharp tiles. Two tests of their limit had such a neighbor, and are now expected to fail. Copies of them whose neighbors have room for half a site in all pass.

**Tests.** `ClaimsTest.theAudienceOfANeighborThatOnlyOneEverReachedIsServed`, `theAudiencesOfTwoSuchNeighborsAreServed` and `claimsBesideManyQuietNeighborsLeaveTheReserveAndEveryBaseLayer`.
