# A viewer lost its kept place while the failover reserve was in use

**Found by** an independent model tester of the players and the waiting line.

**How it showed.** A viewer had fled a crash into a full neighbor's reserve. Its old site came back, and filled up. When its application called `replaceTicket`, the neighbor refused it, and it stalled in mid-show while its place stayed empty.

**Cause.** A viewer that came back to a kept place was judged anew, as a last resort. With every site well, a last resort may not use the reserve. The site's own residents could be shut out in the same way. And with nobody in line, no place was kept at all.

**Fix.** The kept place is handed back on its old ground, if its base layer still fits the link. A place is also kept when nobody waits, if its viewer would not be admitted again.

**Test.** `ClaimsTest.whoeverReconnectsWhileTheReserveIsInUseGetsItsPlaceBack`.
