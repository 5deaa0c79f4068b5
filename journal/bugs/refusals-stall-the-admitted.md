# Two edges that were short of CPU spent it on refusing each other's viewers

**Found by** playing `scenarios/faults/twice-too-many.yaml` again, on 32 idle cores. At `856af2d2` one run missed 46,926 deadlines, where 0.4.0 missed 4,944. Viewers who had begun stalled in every second.

**Cause.** An edge that is a little late lets buffers fall under 2 s. Its viewers then asked their standbys at the other edge, which had neither room nor CPU, and were refused, once a second each.
Asks rose from under 1,000 a second to over 3,000, and the site's thread from 22% of the core to 36%. That made both edges later still, so it did not end. It came in some runs only.

**Fix.** While a site that says it is short of CPU feeds a player, the player does not ask one that says the same and has no room. It still asks if its own site falls silent or must be left. The page follows the same rule.

**Wrong guess.** One of the [changes for small edges](failover-swamps-small-edge.md) was thought to be the cause. Taking each out made things worse. These are two runs of each on 16 cores, and count the viewers who stalled after they had begun.

| Version | First run | Second run |
|---|---|---|
| `856af2d2` | 0 | 0 |
| The writers never go first | 2 | 1,784 |
| Beats always pass media | 136 | 65 |
| Viewers that wait are visited in every tick | 3,813 | 5,014 |
| Full at 100 ms of lateness, in place of 200 | 0 | 0 |

The last row was not kept: either limit is reached only when the core is used up, so it gives no margin.

**Runs of the fix.** Of three pairs, 0, 3,602 and 367 viewers stalled without it, and none with it. With the fix and a visit in every tick, the worst row above, none stalled either, against 29 without it in that pair.
The host withheld more CPU from the runs without the fix, so the pairs are not even. Those who do not fit still wait, as the scenario intends: 2,133 to 4,353 starts were late.

**Cost.** Such a player learns only from its standby's next answer, within 2 s, that the other site has room again.

**Test.** `HedgeTest` and the page's tests, by the five vectors from "a site with neither room nor CPU" on.
