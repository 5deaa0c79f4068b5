# A site of several machines was shown wrongly in four ways

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** A machine was booked 101 to 104%. Its chart drew today's slice as the limit of the whole minute. Moves between the machines counted as guests, and one dead machine read "This site is silent".

**Cause.** The booked rate was a mean over a second, and the link's rate that of the last tick, so a shrinking slice seemed overbooked. No grant passed a lease. The rest dates from when a site was one edge with a fixed link.

**Fix.** An edge also reports `recent_link_rate`, over the same ticks as its booking. Each point of the history keeps its own limits. Viewers from a sibling are neither guests nor away, and the notice names the machine's site.

**Rejected.** Capping the figure at 100% would hide a real overbooking. Making `link_rate` itself the mean would make a new setting seem not yet in force.

**Test.** `DashboardFiguresIT#aMachineIsBookedAgainstTheShareThatItHadThen`, `DashboardFiguresIT#aMoveBetweenASitesMachinesMakesNoGuest`, `DashboardFiguresIT#oneDeadMachineIsNoSilentSite` and `SiteMeterTest`.
