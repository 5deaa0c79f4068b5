# A site that started before the origins steered viewers away

**Found by** the project's CI, where `RunIT.aRunWithSlowClocksPlaysASiteAtRealSizeBesideSmallOnes` saw one viewer fail over instead of two.

**How it showed.** Before the crash, a site with two viewers sent one to an equal site that had one. That happened in 2 of 18 runs, made three at a time on seven cores.

**Cause.** A site that has reached no origin reports 2% of its link as its capacity. Steering believes at once that sources are back, and any other recovery over about 14 s.
It took the cause of a shortage from the site's obstacle, but a site that has just started gives "out of service" there. So the slow rule applied.
In the run that was traced, steering rated one site at 69% of its link and the other, which had started 1.8 s later, at 100%. Two viewers against one are worth a move below 69.4%.
A site that lost its sources while it was draining or cut off had the same fault.

**Fix.** Steering asks the site whether its sources are the limit, whatever its obstacle. The test's scenario and limits are unchanged. It now runs alone, like [the others that count who plays where](busy-machine-fails-run-test.md).

Afterwards none of 16 runs on the same busy cores failed. In them 11 sites had started without an origin, and steering rated each at its whole link when the viewers came.

**Wrong guesses.** A first viewer that began at the neighbor, and a failover that the scorer missed. The record showed neither. No recent change was to blame: version 0.4.0 has the same rule.

**Test.** `SteeringTest.aSiteThatStartedBeforeTheOriginsKeepsItsViewersOnceTheyAnswer`, which made 126 moves among 200 viewers without the fix.
