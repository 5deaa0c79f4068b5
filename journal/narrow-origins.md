# Base layers first, behind narrow origins

**Problem.** With no fault at all, 48 viewers stalled for 807 s on real processes, behind origins that could send eight times their base layers. A site asked for all that it wished, so base layers shared the link with sharp tiles.
Late ones were then asked of the other origin and of neighbors, and players asked other sites, so the load fed itself.

All figures are single runs on four cores of a shared machine. A rate "times" is what both origins send, divided by the sites' base layers and indexes, at 1.33 Mbps a stream.

| Scenario | Viewers | Sites | Timing | Round trip, ms | Each origin, Mbps |
|---|---|---|---|---|---|
| Small premiere | 48 | 4 | aligned | 90 | 20 |
| Premiere | 1,200 | 24 | aligned | 90 | 240 |
| Long tail | 400 | 8 | scattered over 20 shows | 50 | 800 |

`NarrowOriginsTest` has small versions. Viewers join over 10 s, and play for 40 or 50 s.

## The simulator first

Its origin sent answers one after another, even to a site that had hung up, and a site gave up an answer that was still arriving. Commit 21bce095 shares the link as TCP does, drops abandoned answers, and puts bytes for neighbors on the site's link.
It loses no packets, so it is now kinder than real TCP, where it had been harsher.

| Scenario | Old simulator, stalled s | New simulator, stalled s | Its `worst5_db` | New cache, stalled s | Its `worst5_db` | Control's `worst5_db` |
|---|---|---|---|---|---|---|
| Small premiere, real processes | | 807 | 20.0 | 0 | 30.9 | |
| Small premiere | 1,248 | 0 | 29.4 | 0 | 33.5 | 39.5 |
| Premiere | 28,800 | 0 | 29.8 | 0 | 36.3 | 39.2 |
| Long tail | 12,144 | 7,436 | 20.0 | 0 | 32.9 | 35.2 |

The goals were 37 dB, and within 1 and 0.7 dB of the controls. All three are missed. The means are 35.8, 39.4 and 35.5 dB; the worst seconds are mostly those in which viewers join.

On df034a64, with eight cores to each run, the small premiere scored 32.2 dB on real processes, and the simulated premiere and long tail 36.4 and 33.2. None stalled.

## The design

- **Classes and deadlines** (`FetchClass`, `FetchQueue`). The site tells the cache each base layer's slack.
- **A window** (`FillWindow`) keeps the backlog at the site. It needs nothing of the source, so it works against 0.5.0 origins, buckets and nginx alike.
- **A price** (`FillPrice`, `TileWishes`). Lots tell the cache how long they expect to see each tile, and it fetches the levels whose summed gain pays for their bytes. This replaced `LevelLimit` and the lanes.
- **No second request to a crowd** (`SourceRace.isHeldUpByLoad`, `SecondSourceGate`).

`StoreLevel` (formerly `TimelyLevel`) and `SlowStoreWatch` (`SharpLag`) stayed, for stores only. nginx fetches a whole level for one tile, so bytes say nothing of its cost.
**Origins had no queue of their own.** One that knew its link could order all sites' fetches and never lose a packet. That was not built, for lack of time.

## What each step gave

Simulated `worst5_db`, each row on top of the last. The long tail is at half size after the first row.

| Step | Small premiere | Long tail |
|---|---|---|
| Classes, a price, and a window that is cut once for each queue | 29.6 | 29.7 |
| Dropped tiles are refunded to the price (undone: the mean fell by 2.3 dB) | 29.9 | |
| The window follows each answer, and supply is measured by Little's law | 30.4 | 29.8 |
| Base layers and sharp tiles have a window each | 30.6 | 29.5 |
| The window's step goes by demand. Before, the first site kept 65% of the link | 30.1 | 29.8 |
| Enough base layers to keep pace always pass. Before, some sites never got a sharp tile | 31.2 | 33.1 |
| Time behind base layers does not lower the supply | 32.5 | |
| A standby with a full buffer causes no fetch, and far deadlines are not kept | 33.2 | 32.9 |
| Probes have their own connection, and milder constants | 33.8 | 33.4 |

Stalled seconds near the limit:

| Step | Case | Before | After |
|---|---|---|---|
| A source whose pings meet a queue is waited for | Small premiere, 1.3 times | 507 | 0 |
| A base layer is due at 1 s, not 1.8 | 300 viewers in a premiere, 1.3 times | 7 | 0 |
| `SecondSourceGate` | 32 on demand, 1.5 times | 299 | 0 |
| The gate holds for 4 s, not 2 | 32 on demand, 1.3 times | 196 | 36 |
| No stripes on an untried path | Small premiere, real, 1.3 times | 183 | 225 |

## Wrong guesses

| Guess | Result |
|---|---|
| BBR at the origins would bear the losses | Real, 1.3 times: 1,424 s stalled against 225 |
| With no queue in sight, price for four times the supply | `far-origin-on-demand`, first 14 s: 33.4 dB against 35.9 |
| Read no base layer ahead of a miss while crowded | Stalls rose at 1.7 times, since buffers stayed thin |
| Pings may share connections with fetches | They waited behind base layers, so wide origins seemed crowded: 32.4 dB against 35.6 |
| The price alone would do behind nginx | A mean level of 2.0 against over 3, until a crowd's segment kept its level again |

## The sweep

Simulated. The small premiere has one seed, and the other two have seeds of their own.

| Case | Times | Stalled, s | `mean_db` |
|---|---|---|---|
| Small premiere | 1.3 | 18 | 30.3 |
| | 1.9 | 0 | 31.2 |
| | 3.8 | 0 | 33.9 |
| | 7.5 | 0 | 36.6 |
| | 15 | 0 | 38.7 |
| | 30 | 0 | 40.3 |
| 300 viewers in a premiere at 6 sites | 1.3 | 262 | 30.3 |
| | 2 | 198 | 31.3 |
| | 4 | 0 | 34.2 |
| 32 on demand | 1.3 | 68 | 28.7 |
| | 1.5 | 0 | 31.0 |
| | 2 | 0 | 32.6 |
| | 4 | 0 | 36.1 |
| | 8 | 0 | 38.6 |
| 200 on demand | 1.3 | 0 | 31.4 |

On real processes, before the last changes, the small premiere stalled for 225 s at 1.3 times, and not at all at 1.9.

The sweep, and the figures above it, precede one fix: the gate had also held viewers at their own home. Without that, the 300 viewers stall for 97 s at 2 times, and the 32 on demand for 129 s at 1.3. Both were measured with five stripes on untried paths, which gained nothing and was dropped.

Three real sites with four viewers each played from one MinIO bucket, which was also the origins' storage, over 16 Mbps (4 times). Nobody stalled in 30 s, at a mean level of 2.4. The old cache was not played there.

## Costs

- A cold site must find its sources' rate. `far-origin-on-demand` fell from 36.57 to 36.21 dB, all in its first seconds. Seven other ordinary scenarios stayed within 0.01 dB, measured before the last changes.
- In a real rush of 630 viewers at two cold one-core sites, at byte scale 0.02, the median viewer was ready after 246 ms with the old cache, and after 696 to 1,061 ms with the new. The window had shrunk with the scale to 4 kB, which made a request of each tile. With at least 32 kB it is 413 ms; the rest was not traced.
- Random schedules 1,254, 1,268 and 1,348 now start a viewer 2 to 231 ms late. Two have narrow origins, which are new. In 1,268 they are wide and 81 ms away, where an untried path no longer gets stripes.
- Behind stores, a cold crowd's first four segments have level 1.
- Two of `LateStartsTest`'s seeds depend on luck. With a first window of 0.25 or 0.26 s, 8,000,638 is 114 ms late; with 0.3 s it passes, though that viewer joins 8 s later and never waits for the cache. The value was chosen knowing this.

## Where to go on

1. Origins now have [a rate and a queue](origin-queue.md).
2. Sites now tell players that their sources are crowded; see the same page.
3. Sites feed each other. `Remote.rank` gives each segment an owner, `Remotes.first` is the one place that picks a source, and a `FillWindow` for each link would follow. A premiere still takes 13.6 copies at 24 sites.
4. Placing shows ahead fits the class `BACKGROUND`. It yields to the site's own viewers, but not yet to other sites'.
