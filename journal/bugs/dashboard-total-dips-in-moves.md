# The total of viewers dipped while steering moved a batch

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** It fell from 70 to 56, and came back. A replay showed the opposite too: 71 of 70, twice.

**Cause.** A viewer counts at a site from its first bid there, since before that it may be trying several. One that has left its old site and has yet to bid counts nowhere. Sites also answer at different instants, so a viewer may be in neither answer or in both.

**Fix.** For the 3 s that a move may take, viewers that are joining stand in for those that have gone missing. The page shows the median of three rounds, which leaves out a round whose answers straddle a move.

**Rejected.** Counting all who are joining would count a waiting viewer at each site that it tries. Lists of viewers would be exact, but are too large to poll.

**Cost and limit.** The total follows the rows by one round. Past 60 edges, which are asked in turn, two sites' answers can be seconds apart, and the total can be off by the moves between them for that long.

**Test.** `DashboardFiguresIT#theTotalStandsWhileABatchOfViewersMoves` and `FleetStateTest#viewersThatWaitForLongDoNotStandInForThoseThatLeft`.
