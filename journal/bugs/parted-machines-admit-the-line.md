# A cut of one second between a full site's machines stalled all its viewers for good

**Found by** an independent model tester of the core.

**How it showed.** At a site of three machines, 35 viewers played and 35 waited. One machine was cut from the others for 1 s. The site then held 51, whose base layers needed 120% of the link. Release 0.6.0 does the same.

**Cause.** After 0.3 s of silence a machine left its sibling's viewers out of the count, and set only that sibling's floor aside. Both sides filled the difference from their lines.

**Fix.** For 12 s a silent machine's last count, and what its base layers need beyond its floor, are kept from newcomers and from the line. By then its viewers have come over. They, and those of a failover, may use that room.

**Rejected.** To dismiss the newest viewers after the cut: the others stall until then, and a viewer who has begun to play is owed its base layer. To count for ever: a dead machine's viewers would be counted twice.

**Cost.** For 12 s after a machine's crash they are, so a nearly full site sends newcomers to its neighbors.

[Places by name](places-known-only-by-number.md) have since replaced that count, and its cost.

**Test.** `WaitingViewersTest.thePlacesOfASilentSiblingGoToNobodyInLineForAMinute`.
