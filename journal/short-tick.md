# A short tick for large sites

**Problem.** A turn of the head must be answered within 100 ms, and full sites [missed that](bugs/slow-regrants.md) in most runs. The aim was no regrant over 100 ms, a p99 under 35, and no clearing over 25.

**The floor.** A bid waits for the next tick, which is up to 25 ms, and its answer then waits behind the last burst on the viewer's own link. One base layer takes 48 ms at 25 Mbps. So the simulator, which has no pauses and no late crowd, already had a p99 of 35 ms.

**Decision.** A site with a `capacity` of 500 or more ticks every 12.5 ms. Its bursts of sharp tiles take 12.5 ms of a viewer's link, and those of base layer 22.5 ms, unless the viewer is behind or its link is slow. While the site is short of CPU it keeps the tick, and sends the long bursts again.

## Each step by itself

These are simulated: 500 viewers of one showing on four cores, 10 to 50 ms away, for 26 s with seed 7301. Packet by packet, no p99 differs by over 1 ms.

| Tick, ms | Sharp burst, ms | Due base layer, ms | Regrant p50 | p99 | Longest | Cores | `worst5_db` |
|---|---|---|---|---|---|---|---|
| 25 | 25 | 100 | 18.4 | 35.1 | 59 | 0.62 | 35.98 |
| 12.5 | 25 | 100 | 11.3 | 26.6 | 43 | 0.63 | 36.00 |
| 12.5 | 12.5 | 100 | 11.3 | 21.1 | 45 | 0.67 | 36.00 |
| **12.5** | **12.5** | **22.5** | 11.3 | 20.4 | 29 | 0.67 | 36.00 |
| 8.3 | 8.3 | 15 | 9.0 | 15.7 | 23 | 0.73 | 36.01 |

The tick moves the median, the sharp burst the p99, and the base layer the longest wait. The picture does not change. A third of a tick was not taken: a large site's clearing takes 4 to 5 ms at the median, and the p99 is already under the aim.

The simulator overstates what a burst costs. On real processes with 2,000 near viewers, short bursts made 14,500 writes a second against 9,700, and the network threads took 1.69 cores against 1.70. Less the crowd's lateness, the p99 was 24 ms against 26, and the longest 42 against 54. That is one run each.

## On real processes

Each row is one `./lumen run` on 32 cores that ran nothing else. The premiere is `reference-aligned.yaml` for 26 s on the far network, with four cores for the edge. The failover is [the on-demand one](bugs/slow-regrants.md). The big site has 9,000 viewers on 12 cores. No run stalled or broke a promise.

| Scenario | Version | Regrant p50, ms | p99 | Longest | Longest less the crowd | Longest clearing | `worst5_db` | Ready p99, ms | Cores |
|---|---|---|---|---|---|---|---|---|---|
| Premiere | 0.6.1 | 27 | 57 | 121 | | 14 | 35.30 | 372 | 1.94 |
| | | 28 | 57 | 93 | | 31 | 34.83 | 508 | 2.02 |
| | Today's, with the long tick | 23 | 46 | 86 | 84 | 16 | 36.34 | 239 | 1.64 |
| | Short, on an earlier build | 16 | 48 | 114 | 112 | 15 | 36.24 | 343 | 2.02 |
| | **Short** | 16 | 37 | 67 | 65 | 24 | 34.37 | 574 | 1.96 |
| | Short, three network threads | 18 | 41 | 100 | 73 | 22 | 34.90 | 474 | 2.10 |
| | | 16 | 35 | 82 | 80 | 14 | 34.81 | 439 | 2.06 |
| Failover | 0.6.1 | 24 | 56 | 125 | | 24 | 35.04 | 308 | 3.02 |
| | | 25 | 57 | 202 | | 20 | 35.02 | 292 | 3.10 |
| | Short, on an earlier build | 14 | 36 | 76 | 74 | 16 | 35.40 | 271 | 3.08 |
| | **Short** | 15 | 39 | 104 | 102 | 20 | 35.07 | 260 | 3.26 |
| | Short, three network threads | 14 | 38 | 141 | 92 | 18 | 35.36 | 281 | 2.99 |
| Big site | 0.6.1 | 30 | 91 | 324 | | 38 | 36.19 | 253 | 9.89 |
| | | 32 | 243 | 597 | | 24 | 35.46 | 265 | 10.31 |
| | **Short** | 19 | 74 | 330 | 291 | 28 | 35.81 | 227 | 10.42 |

The runs of 0.6.1 are from another hour, and its first two scenarios ran side by side. Its crowd also left all at once, which lengthens regrants, so not all of the difference is the tick's. One more run of the big site lost 177 s to its host, and scored 30.31 dB with a p99 of 422 ms.

**The aim is missed.** The p99 is just above 35 ms at full sites, and four of their seven runs had a regrant of 100 ms or more. The big site misses all three limits.

**The premiere may pay for it in its join.** Three of its four runs with the short tick scored 1.4 to 2 dB below the one with the long tick, and their viewers were ready later. 0.6.1 scored as low when it shared the machine. All 2,000 join within 2 s, and a twentieth of this run is 1.3 s. The likely cause is that the edge takes 20% more CPU there, and so passes the point at which sharp tiles give way to handshakes.

Three network threads on four cores wait less for a core than four do, but gained nothing clear, so there are still four.

## Short bursts in a rush

The premiere was played six more times, in turn, on a host that was not quiet. The last column counts the ticks that were short of CPU in the 5 s that held the join. Later stretches had at most 29, except in the first run.

| Tick, ms | Bursts | Lost to the host, s | `worst5_db` | Regrant p50, ms | p99 | Longest | Cores | Ticks short of CPU |
|---|---|---|---|---|---|---|---|---|
| 25 | Long | 197 | 29.69 | 42 | 624 | 1,874 | 2.32 | 75 |
| | | 2 | 36.23 | 26 | 53 | 90 | 1.87 | 0 |
| **12.5** | **Short** | 108 | 34.33 | 18 | 58 | 161 | 2.11 | 159 |
| | | 70 | 34.55 | 18 | 56 | 82 | 2.06 | 153 |
| 12.5 | Long | 15 | 35.16 | 16 | 43 | 72 | 1.86 | 121 |
| | | 4 | 36.37 | 16 | 40 | 72 | 1.90 | 15 |

So the picture is lost in the join, when the edge is short of CPU. The host's noise hides how much of that is the bursts'. With distant viewers, long bursts took a tenth less CPU.

Long bursts for good were then built, and lost elsewhere. At a site with link to spare, viewers' own links are busy, and the simulated p99 of `LargeSiteStoriesTest` rose from under 25 ms to 44. So short bursts stay. The next thing to try is to send long ones before CPU is short, as soon as callers wait or the serving threads take half of the cores.

## Beside 0.6.1, on a quiet host

`./lumen run scenarios/full-site.yaml --network far`, three times each and in turn, on 32 cores. No run lost over 7 s to its host, stalled or broke a promise. The new rows have every change of this release, and its crowd leaves in turn.

| Version | `worst5_db` | Gbps | Cores | Memory, MB | Regrant p99, ms | Longest | Clearing p99 | Ready p99 |
|---|---|---|---|---|---|---|---|---|
| 0.6.1 | 36.08 | 9.54 | 1.83 | 2,615 | 56 | 97 | 5.1 | 370 |
| | 36.12 | 9.55 | 1.77 | 2,603 | 53 | 85 | 5.2 | 328 |
| | 36.11 | 9.56 | 1.70 | 2,613 | 54 | 98 | 5.0 | 374 |
| New | 35.20 | 9.23 | 2.09 | 1,735 | 38 | 70 | 4.2 | 569 |
| | 36.14 | 9.54 | 2.01 | 1,744 | 36 | 58 | 3.9 | 313 |
| | 36.16 | 9.55 | 1.90 | 1,742 | 35 | 60 | 3.8 | 287 |

So the join can lose its picture on a quiet host too, and the edge takes 13% more CPU.

## What lost

| Option | Why not |
|---|---|
| The short tick at every site | A small site answers in time anyway, and an idle edge's CPU is mostly ticks. The least `link_mbps` would double, since a tick must hold a segment's head |
| Go back to the long tick while CPU is short | It was built first. The median was 18 to 28 ms in nine runs, against 24 to 32 with no short tick. Those runs were short of cores, and a site that is short for a moment saves CPU for 5 s, so most ticks were probably long. The second row above keeps the early answer for 2% of the CPU |
| Clear a turning viewer at once, at the standing price | Not built. A tick's bytes are all sold when it opens, so such a sale needs a reserve, which is wasted in calm seconds and too small in a firework. It would then send a beat with no tile, which improves the measure and not the picture. The second row above has its aim, an early answer with no more bursts |
| Wait less for the disk | A probe had found the disk's part to have a p99 of 2 ms. To give up sooner would again send the beat without its tiles, and on a slow disk every turn would lose its reads. The patience stays at 50 ms |
| A collector that hardly pauses | See [the edge's heap](edge-heap.md) |

## Constants that counted ticks

The governor's memory and its allowance for a pause, the drain's pace, the seats won in a tick, the agenda's wheel and the meter's second are now times. The cache keeps its own tick of 25 ms. What is a margin for the network, such as when a burst counts as overdue, stays at two long ticks.

A site of under 500 viewers has the same constants as before. Random schedules have only such sites, so 100 from seed 4,100,000,000 were also played with the short tick forced on. All passed, with either tick.

**Tests.** `ShortTickTest`, `LinkBudgetTest`, `SeatRushTest` and `LargeSiteStoriesTest`.
