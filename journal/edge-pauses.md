# An edge's pauses, and what limits a large site

**Problem.** With 19,500 viewers, G1 paused an edge for 79 ms and one run missed four deadlines. A full site of distant viewers had regrants of 66 ms in the site, against a goal of 50. Edges of one or two cores had longer clearings than in 0.5.0.

**The wrong guess** was that the pauses caused the missed deadlines. Runs with pauses half as long missed hundreds, and one with a pause of 89 ms missed none. The misses go with the test crowd's lateness, as its cores fill.

Pauses are from `-Xlog:gc*,safepoint`, and cores from `/proc`. Each row is one `./lumen run` on a virtual machine of 32 cores that ran nothing else.

## What a pause is made of

These are from a log by phases of 5,000 viewers on four busy cores.

| Part | Finding | Change |
|---|---|---|
| The remark, each time that the heap grows in a join | 16 to 49 ms of its 18 to 56 went to unloading classes and code | `-ClassUnloadingWithConcurrentMark`. Replaced code now stays in the code cache |
| Young collections in a join | Sessions were copied again in each, up to 15 times | `MaxTenuringThreshold=1` |
| The same | Up to 60% of their CPU was the kernel's, probably for fresh pages | A heap touched at the start was tried, below |
| Later young collections | A viewer has 3.2 kB of young objects alive, and 23 references to them from old ones | None. Bids are the largest part of all allocation, at over a quarter |
| Refinement between pauses | 48,000 of 50,000 cards point to young objects again after a pause, so refining them saves no scan | `-G1UseConcRefinement` |

## 19,500 viewers at a fifth of the size

The scenario is `scenarios/city-site.yaml`. The edge has 14 cores and the crowd 18. The last column is how long the machine waited for its host's cores, in all.

| Edge | Crowd's collector | Longest pause, ms | All pauses, ms | Refining, cores | Crowd's cores idle | Gbps | `worst5_db` | Missed deadlines | Waited, s |
|---|---|---|---|---|---|---|---|---|---|
| Before | ZGC | 111 | 1,025 | 0.48 | 3% | 14.98 | 29.54 | 2,596 | 57 |
| Before | ZGC | 87 | 971 | 0.68 | 3% | 14.72 | 29.98 | 909 | 72 |
| Early tenuring alone | Parallel | 48 | 836 | 0.91 | 7% | 12.74 | 30.44 | 116 | 76 |
| All three, and a touched heap | ZGC | 45 | 578 | 0 | 3% | 16.78 | 30.22 | 652 | 25 with the next |
| The same | Generational Shenandoah | 37 | 474 | 0 | 6% | 17.04 | 27.33 | 10,456 | |
| **All three** | ZGC | 89 | 767 | 0 | 9% | 17.74 | 34.77 | 0 | 1 |

The last row had a quieter host, so its quality is not the options' gain. Its crowd ran up to 0.28 s late, and the edge's cores were 21% idle. In the others the crowds ran 0.7 to 1.6 s late, while the edge's cores were 12 to 15% idle and no regrant took over 0.42 s in the site. The parallel collector stopped each crowd for 141 ms at the median, so crowds keep ZGC.
A profile of a crowd has no method above 5%, as [before](crowd.md). The touched heap halves the longest pause against the last row, but takes 5.3 GB in place of 3.1 and showed no gain in quality. It was not kept.

## Smaller edges

| Scenario | Options | Longest pause, ms | All pauses, ms | Longest clearing, ms | `worst5_db` | `mean_db` | Missed deadlines |
|---|---|---|---|---|---|---|---|
| `full-site`, far | Before | 29 | 206 | 39 | 35.62 | 36.98 | 0 |
| | **All three** | 24 | 126 | 13 | 36.13 | 37.10 | 0 |
| | And a touched heap | 26 | 95 | 13 | 36.10 | 37.10 | 0 |
| `cold-join` | Before | 52 | 115 | 26 | 30.16 | 36.35 | 0 |
| | **All three** | 45 | 150 | 44 | 29.96 | 35.80 | 0 |
| `region-collapse` | Before | 62 | 2,286 | 348 | 31.40 | 34.84 | 0 |
| | **All three** | 58 | 1,648 | 217 | 30.29 | 35.02 | 0 |
| `twice-too-many` | Before | 87 | 2,307 | 87 | 24.69 | 30.14 | 4,472 |
| | **All three** | 83 | 1,778 | 71 | 20.00 | 30.13 | 1,881 |

The last three scenarios ran side by side, on cores of their own. In `twice-too-many` dials fell from 56,675 to 18,445, but stalls rose from 7,504 s to 16,547, and the p99 of starts from 4.9 s to 20.2. [Earlier runs](cpu-governor.md#edges-with-no-cpu-to-spare) had 25 and 30 s, so one pair does not show the options to be the cause.

**Their longest clearings are still above 0.5.0's,** which were 12 to 20, 157 and 39 ms. In `cold-join` and `twice-too-many` the longest is about one young collection on so few cores. Version 0.5.0 had Shenandoah, which hardly pauses but [takes a tenth more CPU](from-origins.md#the-collector).
G1 stays, since CPU is what these edges lack. In `region-collapse` the longest is several times any pause; the likely cause is that the site's thread shares one core with the compiler and the writer.

## Where one site stands

These runs have the three options. The network is `kernel` unless the row says far. The last two ran beside other runs, on 16 cores of their own. None stalled or broke a promise.

| Scenario | Gbps | `worst5_db` | Simulated | Cores | Simulated | Longest clearing, ms | Longest regrant, ms | In the site |
|---|---|---|---|---|---|---|---|---|
| `full-site`, far | 9.62 | 36.13 | 36.24 | 1.78 | 2.04 | 13 | 91 | 56 |
| | 9.60 | 36.11 | | 1.80 | | 20 | 82 | 65 |
| | 9.60 | 36.12 | | 1.75 | | 12 | 88 | 61 |
| `big-site` | 38.84 | 36.06 | 36.23 | 8.68 | 9.73 | 22 | 394 | 257 |
| The same just before, without the options | 38.51 | 35.80 | | 9.21 | | 48 | 310 | 217 |
| `big-site` with 12,000 viewers and 14 cores | 38.01 | 32.11 | | 10.57 | | 54 | 738 | 713 |
| `city-site` | 17.74 | 34.77 | 36.41 | 11.19 | 11.55 | 104 | 664 | 159 |
| `four-machines` | 9.68 | 36.22 | 36.26 | 4.08 | | 15 | 118 | 70 |
| `lone-viewers` | 9.73 | 36.77 | | 3.00 | | 19 | 92 | 63 |

| Goal | Result | |
|---|---|---|
| Far `full-site` within 0.15 dB of the simulator, with no regrant over 100 ms | 0.13 dB and 91 ms at worst | met |
| No regrant over 50 ms in the site | 56 to 65, about a tick and a pause | **missed** |
| 1.5 times the yardstick's CPU, and a third of nginx's | 2.45 cores against 1.41 and 5.24: 1.74 times, and 47% | **missed** |
| 8,000 viewers get 37 Gbps, within 0.3 dB of 2,000 | 38.8 Gbps, and 0.06 dB below the far site | met |
| 20,000 get the same quality, with clearings under 50 ms and regrants under 100 | 19,500 are 1.7 dB below [an earlier run of 2,000](shards.md#all-of-these-together) | **missed** |
| A viewer's CPU grows by at most a fifth | 0.57 thousandths of a core, against 0.74 in that run | met |
| Four machines within 0.2 dB of one | 36.22, against 36.12 far, and 36.25 near in an earlier version | met |

**The simulator** charges 3 to 15% more CPU than these edges took. That errs on the safe side, so its costs stay. It has no pauses and no crowd that runs late.

**One machine of 32 cores sends 38 to 41 Gbps at real size** while it also plays the viewers, and sent 33 without the options on a slower host. With 12,000 viewers the crowd's cores were 13% idle and the edge's 21%, and the crowd ran up to 273 ms late.
Soft interrupts took 7 cores, at most 30% of any one, and the shaper dropped nothing. So no single core is full, and the site's thread took only 0.21 of one. The likely limit is the machine's CPU as a whole in each burst of bids, of which the crowd takes more than the edge.
The edge's own limit is not measured. That needs a crowd on other machines.

## A full site in three versions

`./lumen run scenarios/full-site.yaml --network far`, three runs each. The [older figures](full-site-figures.md) are from other days, and the first version had 16 cores for its whole run.

| Version | Gbps | `worst5_db` | Cores | Longest regrant, ms |
|---|---|---|---|---|
| The first, `cde634e` | 4.97 to 5.65 | 20.04 to 21.07 | 2.50 to 2.51 | 5,520 to 9,555 |
| 0.5.0, `5d2f4a02` | 9.17 to 9.54 | 33.81 to 36.15 | 1.89 to 2.12 | 91 to 431 |
| **0.6.0** | 9.60 to 9.62 | 36.11 to 36.13 | 1.75 to 1.80 | 82 to 91 |
