# A showing lifts the `--mbps` of a warming that is under way

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** A showing was scheduled for just over a day ahead, and its show was warmed with `--mbps 2`. The rate held until 24 hours before the start. The site then fetched the other 92 MB within 6 s.

**Cause,** by reading. `Warmer.startWork` restarts a running job for any later order. The order that a site makes for a showing is dated 24 hours before its start, and has no rate. All sites come to that moment together.

**Fix.** The rate is that of the operator's latest order in force, whichever order starts the job. That also holds after a restart. A first guess blamed [orders for several times](second-order-drops-the-first.md), but the tester saw the fault on 0.6.0 too.

**Test.** `WarmPlanTest.aShowingLeavesTheOperatorsRateAlone` covers the choice of the rate. It cannot tell whether a job uses that, so `WarmIT.aShowingLeavesTheRateOfAnEarlierOrderAlone` was added.
