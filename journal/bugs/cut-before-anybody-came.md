# A site that only a few could ever reach left the others stalled

**Found by** the model that mended [the same fault in a playing audience](cut-from-most-viewers.md), by reading. It was shown on the site's logic, and not on real processes.

**How it showed.** A site is cut off from nearly all its viewers before they come, and one reaches it. The others go to a neighbor that is full by count but has link for their base layers. It took half its capacity of them, and refused the rest.

**Cause.** The first site seems well and has room, and has lost nobody. To the neighbor these viewers look exactly like ticket holders who claim a need falsely.

**Fix.** Base layer for anybody comes before sharp tiles for anybody. A site takes on their word as many viewers as one neighbor has room for and does not hear.

**Still open.** That covers one such site at a time, besides those that hear nobody. To add up the room of all neighbors would mend it, and let false claims fill the link at any site with a few quiet neighbors. That was not tried.

**Cost.** [False claims](false-claims-take-sharp-tiles.md) get as many base layers beside a neighbor that is nearly empty as beside an empty one. Two tests of their limit had such a neighbor, and are now expected to fail. Copies of them with a neighbor that is half full pass.

**Test.** `ClaimsTest.theAudienceOfANeighborThatOnlyOneEverReachedIsServed`. `theAudiencesOfTwoSuchNeighborsAreServed` is expected to fail.
