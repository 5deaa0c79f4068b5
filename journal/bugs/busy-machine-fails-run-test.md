# A test of failover failed by chance on a busy machine

**Found by** the project's CI.

**How it showed.** `RunIT.viewersOutliveTheirSite` saw two viewers fail over, where steering should have evened sites of two and four out to three.

**Cause.** Beside other tests, a cold site can take over 0.6 s to welcome its first viewer. The player rightly begins at the neighbor then, so the sites start with one and five, and steering had moved only one back by the crash. That is what the record showed when the failure came again, in one of nine runs on two cores beside a build. Every promise held.

**Fix.** The four tests that count who plays where at a crash run alone. Their scenarios and limits are unchanged.

**Wrong guesses.** The step from two and four to three and three is only just worth steering's margin, so a guest that returns during the join, a wrongly measured detour and declined proposals were suspected in turn. Simulations of each still ended with three, as did eleven real runs, some beside busy loops.

**Since then** the exact counts are [asserted in the simulator](../test-lanes.md#counts), and no longer on real processes.
