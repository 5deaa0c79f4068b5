# The demo's test refused a split at which steering rests

**Found by** a run of the project's CI script.

**How it showed.** 16 of the demo's 30 viewers were on the site that crashed, and `ReleaseIT` allowed 14 or 15. Every promise held.

**Cause.** A move must lower the price by 8%. From 16 and 14, in either direction, it lowers it from 15.5 to 15, which is 3%. So steering rests at 14, 15 or 16, and which it reaches depends on the order of the joins and on passing dips in a site's capacity. The test left out the last. Why this run sent an eleventh guest was not traced.

**Fix.** The test allows all three resting states. 13 and 17, from which a move is worth its margin, still fail. `SteeringTest` plays the same crowd in virtual time, where nothing dips, and allows not one move past the margin.

**Since then** the exact counts are [asserted in the simulator](../test-lanes.md#counts), and no longer on real processes.
