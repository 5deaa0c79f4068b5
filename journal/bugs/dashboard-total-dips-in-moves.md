# The total of viewers dipped while steering moved a batch

**Found by** an independent model tester of the dashboard, in Chromium.

**How it showed.** It fell from 70 to 56, and came back. A replay showed the opposite too: 71 of 70, twice.

**Cause.** A viewer counts at a site from its first bid there, since before that it may be trying several. One that has left its old site and has yet to bid counts nowhere. Sites also answer at different instants, so a viewer may be in neither answer or in both.

**Fix.** For the 3 s that a move may take, viewers that are joining stand in for those that have gone missing. The page shows the median of three rounds, which leaves out a round whose answers straddle a move.

**Rejected.** Counting all who are joining would count a waiting viewer at each site that it tries. Lists of viewers would be exact, but are too large to poll.

**Cost and limit.** The total follows the rows by one round. Past 60 edges, which are asked in turn, two sites' answers were at first seconds apart, and the total was off by the moves between them for that long. Now the neighbors of an edge whose count has changed are asked in the next round, which the median covers. That costs up to 60 more requests a round, and is enough for 120 edges however many change at once. In a larger fleet where more change, each row is as old as its turn.

**Test.** `DashboardFiguresIT#theTotalStandsWhileABatchOfViewersMoves` and `FleetStateTest#viewersThatWaitForLongDoNotStandInForThoseThatLeft`; for large fleets, `PollPlanTest#anEdgeThatHasLostViewersHasItsNeighborAskedInTheNextRoundAndOnlyThen`.
