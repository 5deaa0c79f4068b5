# A site's new machine ignores an order that names the site

**Found by** an independent model tester of the operator's tools.

**How it showed.** `warm encore oslo` warmed a site of two machines. One died, and `map apply` replaced it by one with a new id. After 75 s the site had the sharp tiles of 7 of 16 extents, while `warm` listed 100% and exited with 0. With an order that names no site, all 16 arrive.

**Cause,** by reading. `WarmCommand.order` stores the ids of the site's machines at that moment, and not the site's id.

**Fix.** An order for all machines of a site also carries the label `site:ID`, which any later machine of that site follows. The machines' ids stay beside it, for edges of 0.6.0. An order that 0.6.0 gave has no label, and keeps its machines until it lapses.

**Other ways.** The bare id would not do, since a machine may have its site's id and then stands for itself alone.

**Test.** `SitePlacementTest.anOrderForASiteHoldsAtAMachineThatJoinsItLater`. That passed even while the edge did not pass on its site, so `WarmIT.anOrderForASiteIsFollowedByAMachineThatItDoesNotName` was added.
