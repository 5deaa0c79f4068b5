# `warm --replace` evicted a watched show before an idle one

**Found by** a rerun of an independent model tester's older script, which 0.6.0 passes.

**How it showed.** Two shows were warmed, and the first was watched. After a restart and a third `warm --replace`, the disk had none of the watched show's 12 segments, and all of the idle one's.

**Cause.** It came with pins, and was never released. `WarmPlan` ranked warm shows by when they were warmed, and pinned those that fit. Pinned extents had left the order of eviction, so nothing compared their viewings.

**Fix.** A pinned extent keeps its rank, and is only passed over. The plan sorts warm shows by the mean rank of their sharp tiles. An order to replace that has been carried out loses its lead to the next one, or an operator who always adds `--replace` would still lose the oldest show.

**Other ways.** Ranking by viewings alone would let a replaced show, whose order still stands, take its room back as soon as somebody watched it. So shows that are whole go first.

**Cost.** The site sums up each warm show's ranks once a second.

**Test.** `WarmPlanTest.anOrderToReplaceTakesTheRoomOfTheShowThatIsWatchedLeast` and `viewersDoNotBringAReplacedShowBack`, and `DiskTierTest.pinnedShowsKeepTheirViewingsThroughARestart`.
