# The header counted a drained site's link, and a removed site left no event

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** After a drain, the fleet seemed to have room that no viewer could get. A site that was taken out of the map vanished without a word.

**Cause.** The total summed every link that answered. Events came only from nodes' answers, and a removed node is not asked.

**Fix.** A site that is not up adds only what it has booked, to the header and to its region's cell. Leaving its link out altogether would show over 100% while it still has viewers. A node that is added or removed is an event.

**Test.** `DashboardFiguresIT#aDrainedSitesLinkLeavesTheTotal` and `DashboardFiguresIT#aSiteThatIsRemovedOrAddedIsAnEvent`.
