# Newcomers started late at an edge that was busy with sharp tiles

**Found by** a run of `scenarios/faults/region-collapse.yaml`, which missed 3,083 deadlines with 595 late resumes.

**Cause.** In a smaller copy of that run, nearly all misses were late starts. A site sold sharp tiles until its writers were late, and its handshakes got only their thread's fifth of the core. Callers queued for seconds, dialed other sites, and had no standby when the crash came.

**Fix.** The time for which callers with a valid ticket wait in the kernel's queue now counts as a shortage of CPU, once it has lasted 200 ms. Sharp tiles then give way.
[That was tried before](../cheap-joins.md#what-did-not), on a rush of 2 s, and gained nothing there.

**Real runs.** These are single runs of smaller copies, with edges of one core, on 8 cores of a machine whose load changed between 10 and 57. The crowd was up to 962 ms late in the fourth row, and up to 339 ms in the others. Each row adds to the one above.

| Edges and viewers | Version | Missed | Stalled after starting | Late resumes |
|---|---|---|---|---|
| Two, 2,090, no fault | Before | 1,088; 1,029 | 23 in the second | |
| | [Beats pass media only for a while](beats-starve-base-layer.md) | 1,118 | 19 | |
| | Sharp tiles give way | 100 | 5 | |
| Three, 2,700, one crashes | The same | 3,402 | 1,406 | 685 |
| | [The admitted go first](failover-swamps-small-edge.md) | 947 | 18 | 0 |

The whole scenario was then run in turn, three times each, on 32 idle cores and the loopback network. The second row has all these changes and [the two-segment start](short-of-cpu-stalls-admitted.md).

| Version | Missed | Late resumes | Dials | `mean_db` |
|---|---|---|---|---|
| `c71f55f9` | 748, 0, 0 | 0, 0, 0 | 13,820, 8,224, 9,864 | 32.72, 34.07, 34.59 |
| **After** | 0, 0, 0 | 0, 0, 0 | 7,190, 7,437, 7,839 | 33.91, 34.83, 34.85 |

Three runs are too few to prove the gain, since two of the old ones missed nothing.

`cold-join-with-neighbor` was run in the same way, and neither version missed a deadline.

| Version | Ready p99, ms | `worst5_db` | Left a site with no fault |
|---|---|---|---|
| `f2808db7` | 1,375, 1,741, 1,322 | 30.39, 33.27, 35.55 | 2, 24, 3 |
| **`22331d1f`** | 873, 881, 1,242 | 30.87, 32.00, 29.89 | 0, 0, 54 |

**Wrong guess.** The first reading of the checker's lines was that early viewers stalled in mid-play. A viewer's number is not its order of arrival, and those were first segments. Two other suspects, the players' borrowed dials and faster refills in a failover, were not tested: the misses began before any crash.

**On the kernel network.** At `b4f901fa`, on 32 idle cores, one run of `region-collapse` missed 2,249 deadlines with 197 late resumes, and one of `cold-join` 1,481. Viewers were ready after 2.1 and 3.6 s at the median. On another machine's loopback network, three pairs of `region-collapse` missed 311, 0 and 0 in version 0.4.0, and none in this one. So the network was suspected.
It was the machine: on the other one's kernel network, three runs each of `cold-join` and `region-collapse` at `856af2d2` missed nothing, and viewers were ready after 1.0 and 0.2 s. Why the first was slower is not known. These scenarios leave their edges no CPU to spare, so they still fail on slower cores.

**What is left.** A cold handshake took over 2 ms of a busy machine's core. Where more callers come than that allows, they start late. With 1,000 in 2 s on one such core, 605 had begun after 9 s, and none of those stalled.

**Cost.** A site's viewers get fewer sharp tiles, or none, while callers queue.

**Test.** `ShortOfCpuTest.sharpTilesGiveWayWhileCallersWaitForTheirHandshakes`.
