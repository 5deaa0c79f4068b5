# Clearings over 50 ms, and regrants over 100 (partly open)

**Found by** the project's own runs on 32 cores. In the *on-demand failover*, sites of 400 and 1,800 viewers have four cores each and nine long shows on warm disks, and the smaller crashes at 20 s. Its slowest regrants took 145 to 263 ms, and its slowest clearings 49 to 89.

## Where the time went

A temporary probe split each regrant at the bid's sending, arrival and reading, the tick, the disk, the write, the crowd's reading and the viewer's link. It logged each tick's CPU time and wait for a core beside the JVM's pauses, and sampled the stacks of late threads.

| Cause | Evidence | Fix |
|---|---|---|
| A dead site's seats all come free at once, and one clearing valued 400 bids for segments that nobody else watched | In seven of eight runs, a tick 1 s after the crash took 39 to 68 ms of CPU, mostly in `Ladder` and `Appraiser` | A shard seats at most 100 viewers in a tick |
| Pauses copied into pages that had never been touched | Pauses of 105 and 84 ms had 240 and 170 ms of the kernel's CPU. With a touched heap the longest had none, and lasted 28 to 31 ms on a quiet host and 63 on a busy one | A full-size edge touches its whole heap when it starts |
| The site's thread waited for a core, with the same priority as its writers | Up to 42 ms in one tick on a busy host, and 19 on a quiet one. Afterwards, 4 ms at most in the slowest ticks on a quiet one | It has the priority that it had only at sharded sites |
| The host took the virtual machine's cores | The run that lost 89 s had 928 slow regrants, and one that lost 1 s had 7 | None |
| The test crowd's threads were late | See below | None |

**Wrong guesses.** The wait for the disk was the largest part of only 3 of those 928. [An earlier trial](../edge-pauses.md) had dropped the touched heap, since it judged by quality. A shorter queue of base layer on fast links was tried: the slowest simulated regrant stayed at 63 ms, three stories failed, and it was dropped.

## Before and after

The versions took turns on a virtual machine of 32 cores. The columns of times are each run's slowest. No run stalled or broke one of the five promises.

| Scenario | Version | Taken by the host, s | Clearing, ms | Regrant in the site, ms | At the viewer, ms |
|---|---|---|---|---|---|
| On-demand failover | 0.6.0 | 323 | 76 | 313 | 340 |
| | | 4 | 62 | 110 | 118 |
| | | 0 | 38 | 78 | 121 |
| | Fixed | 123 | 19 | 93 | 108 |
| | | 2 | 14 | 92 | 106 |
| | | 1 | 19 | 62 | 113 |
| `full-site-crash` | 0.6.0 | 513 | 36 | 164 | 482 |
| | | 5 | 18 | 45 | 172 |
| | | 1 | 18 | 44 | 140 |
| | Fixed | 1 | 19 | 51 | 134 |
| | | 1 | 14 | 54 | 94 |
| | | 1 | 12 | 41 | 95 |
| `lone-viewers` | 0.6.0 | 228 | 31 | 136 | 145 |
| | | 13 | 20 | 67 | 103 |
| | | 4 | 24 | 64 | 114 |
| | Fixed | 0 | 23 | 63 | 101 |
| | | 0 | 6 | 73 | 92 |
| | | 1 | 7 | 65 | 132 |

## What remains

**At the viewer, the limit of 100 ms is missed in six runs of nine.** Those runs had no probe. In two probed failovers with the heap's and the priority's fixes, 11 regrants were slow. In 9 the largest part was the crowd's, which sent the bid or read the answer up to 62 ms late, mostly as all its viewers left at the run's end. In the other 2 it was the viewer's emulated link.
In a probed `full-site-crash` those counts were 61 and 9 of 70, nearly all just after the crash. The slowest took 195 ms, of which 73 passed before the crowd sent the bid, 29 in the site, and 75 between the site's write and the crowd's read. `lone-viewers` was not probed. The measure still includes the crowd's lateness.

**A second reading of the timers** confirms that the crowd's lateness is in the measure, but not that it is the only cause.
- The site's timer stops when the answer is in the socket. The probe gives all the time from there to the crowd, though it includes the site's send buffer and its link's queue. Only the late sending is certainly the crowd's, and without it the slowest regrant still took 122 ms.
- The wait on the viewer's link is a wait behind bytes that the site chose to send.
- The probe names each regrant's largest part, and does not say whether the rest fits in 100 ms.
- In two of the fixed failovers the site alone took 92 and 93 ms, against 106 and 108 at the viewer.

Edges of two cores are late by themselves, and nothing here changes that.

**Cost.** Such an edge takes 0.4 to 0.8 GB more in these scenarios, and 1.1 GB more early in `full-site`. After a crash, the last viewers' first grants come 0.1 to 0.3 s later; their base layer does not wait.

**A false alarm.** Viewers of `full-site` had seemed to be ready 22 to 63 ms later than in 0.6.0, on a busy machine. In three pairs of its first 10 s on an idle one, the medians were 122, 112 and 115 ms for 0.6.0, and 125, 109 and 111 with the heap's and the priority's fixes.

**Tests.** `SeatRushTest` and `EdgeMemoryTest`. The priority has none. `ShortOfCpuStoriesTest.aSlowEdgeRegrantsWithinATenthOfASecond` shows two cores, and is expected to fail.
