# A site that only a few could ever reach can leave the others stalled (open)

**Found by** the model that mended [the same fault in a playing audience](cut-from-most-viewers.md), by reading. It is shown on the site's logic, and not on real processes.

**How it shows.** A site is cut off from nearly all its viewers before they come, and one reaches it. The others go to a neighbor that is full by count but has link for their base layers. It takes half its capacity of them, and refuses the rest.

**Cause.** The first site seems well and has room, and has lost nobody. To the neighbor these viewers look exactly like ticket holders who claim a need falsely.

**Why it is open.** The test of false claims and the test of this bug hand the site the same reports and the same hellos, and ask for different answers. So one of the two promises must give way: the base layer for these viewers, or the sharp tiles that false claims may not take.

**Test.** `ClaimsTest.theAudienceOfANeighborThatOnlyOneEverReachedIsServed`, which is expected to fail.
