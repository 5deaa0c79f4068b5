# A replaced version that still had tickets was not mirrored (fixed)

**Found by** an independent model tester of clients and connectors. Tickets were sold in advance, and the title then got a new version. A new site never copied the old version's base layer, so with the origins down its ticket holders got no picture.

**Cause.** The mirror held each title's newest version, and others only once they had been watched.

**Fix.** It also holds a version until the last expiry that the control log has for its tickets, after the newest ones. The count of what is watched now goes into the log by the origins' time too, and not by the edge's own clock.

**Cost.** 0.66 GB of each edge's disk for an hour of such a version.

**Test.** `SitePlacementTest.aReplacedVersionIsMirroredUntilItsLastTicketEnds`.
