# A site on many cores

**Problem.** One thread did every viewer's visits, appraisal, sale and bursts. With 8,000 viewers, 40 Gbps and 12 cores, version 0.5.0 sent 21.6 Gbps, and its worst 5% saw only the base layer.

**The roofline.** That work costs about 4 µs for each viewer in each tick, or 3.2 cores for 20,000 viewers. Reading bids and writing bursts cost twice as much, even with tiles of a fifth of their size.

## The design

Shards take each step of a tick together: take bids, visit, sell, read ahead, send, review. Between steps the site's thread owns everything, and does what must be decided once: welcomes, the price, and the record.
So admission, seats and steering needed no change and no lock, and the record still has one line for a tick.

- **One price.** `PriceSearch` walks all the shards' `DemandTable`s as one. Credit and the usual distortion are the site's too.
- **Slices.** `LinkBudget.divide` hands out exactly what the tick has left, and takes back the rest only when all shards have stopped. A shard's weight is the least rate that meets all its deadlines at the price, so one that falls behind gets more. One that sells out may then use what the others left.
- **A thread with no core** delays nothing unless it has begun, since the others take its shard.

Shards that tick by themselves would not wait for each other at all. They were not built: each would need its own seats, admission and lease on the link, which is what several machines in one site have.

**What it costs in quality.** Simulated, `full-site` has a `worst5_db` of 36.241 with one shard and 36.238 with four. Its regrants' p99 goes from 39 to 47 ms there, where shards write one after another. A real edge takes from them in turn.

## Who writes

**Each shard runs on the thread of its sockets.** The first choice was helper threads beside the writers, from one run of each on a loaded machine (6.96 Gbps against 6.38 of 8). In that trial a step waited for each writer's turn of 2 ms. A writer now stops after its present burst.

These are single runs on 32 idle cores: 19,500 viewers at a fifth of the size for 30 s, with 14 cores for the edge. All have the changes of the next section, and none has those of the one after it.

| Design | Shards | Writers | Raised priority | Gbps | `worst5_db` | `mean_db` | Cores |
|---|---|---|---|---|---|---|---|
| Helpers | 14 | 14 | | 9.20 | 29.69 | 32.29 | 10.07 |
| | 12 | 12 | Site and helpers | 13.82 | 30.16 | 34.90 | 10.75 |
| | 6 | 12 | Site and helpers | 15.22 | 32.83 | 35.80 | 10.49 |
| **Own sockets** | 14 | | | 14.11 | 31.82 | 35.25 | 11.03 |
| | 13 | | Site | 15.81 | 31.69 | 35.89 | 11.61 |
| | 12 | | | 15.70 | 32.68 | 35.96 | 11.36 |

The first row missed 101 deadlines, and its host took some CPU from it. Its helpers waited for a core as long as they ran. Helpers come close only with a priority that not every system allows, and their site's thread was then still full.
A thread for every core is worse in both designs, since the collector then interrupts a step. So a ninth of the cores has none. The helpers are last in the commit "Take the walks over all viewers off the site's thread".

## What stayed on the site's thread

Its cores at 8,000 viewers, in single runs like those above.

| Change | Cores |
|---|---|
| The first shards | 0.52 |
| An upload no longer has the site's thread appraise its shard's bids; `NetworkRate` looks at 2,500 paths at most | 0.43 |

The first was a mistake that only the profile showed: 22% of that thread's samples. The second was 7%, all in one tick of every eight. Shards then began to empty their own mailboxes, and admission stopped counting everybody whenever one viewer left. Those two were not measured by themselves.

## Off the site's thread

At 12,000 viewers on eight cores, a profile by wall time found that thread idle for only 5% of the time, though it used half a core. The guess had been write planning, the log, seats and reports. They were a fifth of it.

| Part | Share of its time | Now |
|---|---|---|
| Waking shards and waiting for them | 41% | See above |
| Planning writes | 12% | The shard notes the path's state, so the plan follows no pointers |
| Base layer that is due, and tiles under way | 5% | In the shards, within half of each one's bytes. The rest goes by the whole site's deadlines |
| Logging grants | 3% | Each shard lists its own |
| Reports, admission, the census and credit | 6% | `ShardRunner.inParts` divides each walk |
| Seats | 2% | Unchanged |
| The price | 3% | Unchanged |

Bids no longer need a step between ticks. A shard's thread takes them in whenever the site's thread is between two cycles. Shards also shared one lock for crowd maps, which a hit now avoids.

## Ticks that take long

With CPU to spare, a large site still sold only 85 to 90% of its link. Three rules assumed a short tick.

- **The wire could be booked 5 ms ahead,** and sales fell beyond that. A tick whose bursts leave after 11 ms loses 7.5% by this alone, by calculation. `WireLead` now follows the time that nine ticks in ten stay within, up to 20 ms.
- **A late tick could use 5 ms of the past.** It may now use the lead.
- **`LinkBudget` guessed its phase** from when it was called. After a late call, a punctual one seemed early and its tick was skipped. The loop now says when the tick was due.

These went in together with the bids and the lock, and were not measured apart. With 19,500 viewers the five took a settled site from 82 to 87% of its link to 88 to 97%, and the whole run from 15.70 to 15.96 Gbps.
The rest was lost in the join, when ticks took up to 77 ms. At 8,000 viewers such a stretch coincided with Shenandoah's cycles of 1 to 1.2 s, and it went with [G1](from-origins.md).

| Tried, one run each | Result |
|---|---|
| The site's thread at nice -15, with 6 ms of credit at `WireGate` in place of 3 | At 8,000 viewers, 38.39 to 38.82 Gbps and 35.83 to 36.05 dB. The priority was kept. The credit was not, since it must fit a queue of 10 ms |
| The same at 19,500, with a smaller young generation and tenuring after two collections | The longest pause fell from 79 to 42 ms, and `worst5_db` rose from 34.96 to 35.50. The collector took 1.3 cores in place of 0.35, and the edge 4.1 GB in place of 2.9. Not kept |
| Four shards for 2,000 distant viewers | 36.04 dB against 36.05, and 1.88 cores against 1.91. The longest regrant in the site was 57 ms against 67. Not kept |

## All of these together

Each row is one `./lumen run` on 32 idle cores, which the edge shares with its crowd. The network is `kernel` unless the row says far.

| Run | Edge's cores | Gbps | `worst5_db` | `mean_db` | Cores used | Longest clearing, ms | Regrant p99, ms | Longest |
|---|---|---|---|---|---|---|---|---|
| 2,000 at a fifth of the size, 40 s | 4 | 1.93 | 36.43 | 37.32 | 1.48 | 17 | 43 | 83 |
| 19,500 at a fifth, 30 s | 14 | 18.24 | 34.96 | 37.04 | 11.02 | 49 | 237 | 665 |
| The same for 40 s, on a later build | 14 | 17.52 | 33.38 | 36.40 | 11.69 | 105 | 628 | 1,690 |
| `full-site`, far | 4 | 9.52 | 36.05 | 37.05 | 1.91 | 32 | 58 | 96 |
| The same on the later build, beside another run | 4 | 9.58 | 36.02 | 37.08 | 2.05 | 26 | 58 | 103 |
| `big-site`: 8,000 at real size | 12 | 38.39 | 35.83 | 37.10 | 9.12 | 25 | 61 | 157 |
| 12,000 at real size, on 60 Gbps | 14 | 40.83 | 32.19 | 34.60 | 10.19 | 62 | 123 | 681 |

- **19,500 viewers do not get the quality of 2,000.** Their crowd ran up to 279 and 565 ms late, which their timings include. The second run missed four base deadlines, with 0.9 s of stalls in all; the cause was not traced. In the site, the longest regrants took 158 and 180 ms.
- **CPU for each viewer** is 0.57 to 0.60 thousandths of a core at 19,500, against 0.74 at 2,000. At real size it is 1.14 at 8,000, against 0.96 to 1.03 for 2,000 distant viewers.
- **One machine of 32 cores reached 41 Gbps,** with its crowd on 18 of them. The edge left 3.8 cores idle and the crowd ran up to 321 ms late. The crowd or the one shaper's queue is the likely limit, but that run was not profiled.
- **G1's pauses** reached 79 ms at 19,500 viewers and 55 ms at 8,000. The distant site is still 0.2 dB below the simulator's earlier 36.24, with regrants in the site of up to 67 and 59 ms.

## The first shards, on idle cores

`./lumen run scenarios/big-site.yaml --network kernel`: 8,000 viewers at real size, on 12 of 32 idle cores. No run stalled or broke a promise. The new version has other changes too, such as fewer copies before encryption.

| Version | Gbps | `worst5_db` | `mean_db` | Cores | Longest clearing, ms | Regrant p99, ms | Longest |
|---|---|---|---|---|---|---|---|
| 0.5.0, one run | 21.60 | 29.66 | 32.81 | 7.30 | 48 | 292 | 330 |
| **Eight shards** | 36.86 | 34.99 | 36.75 | 9.54 | 33 | 129 | 541 |
| | 36.90 | 35.30 | 36.73 | 9.71 | 31 | 116 | 496 |
| | 36.57 | 34.92 | 36.66 | 9.62 | 26 | 105 | 365 |

The goals were 37 Gbps, and a `worst5_db` within 0.3 of a site of 2,000, which has about 36.2. Both are missed. A viewer costs 1.2 thousandths of a core, against about 1.0 at a site of 2,000.

## The first shards, with 19,500 viewers

The machines allowed a process 20,000 open files, so 19,500 viewers were played, on three shows at a fifth of the size, with 14 cores for the edge. In one run nobody stalled and every promise held, but **the site sent 8.4 of its 19.5 Gbps**, and `worst5_db` was 29.71.
Clearings took 10 ms at the median, 47 at p99 and 174 at most, and regrants 534 at p99. The edge used 9.5 cores, and its crowd ran up to 226 ms late.

| One run each; each row adds to the one above | Gbps | `mean_db` | Longest clearing, ms | Regrant p99, ms |
|---|---|---|---|---|
| 14 shards, 14 writers and one collector thread | 8.38 | 31.74 | 174 | 534 |
| **Three collector threads** | 8.10 | 31.60 | 141 | 240 |
| 7 shards and 11 writers | 9.27 | 32.20 | 58 | 269 |

The last row was not kept, since it has not been tried at 8,000 viewers. In the second, the writers took 6.1 cores, the shards' helpers 1.8, the collector 0.9, and the site's thread 0.65 besides its waits for steps.
Four cores were idle, so the likely limit is the length of a tick on the site's thread. What it still does for every viewer is to plan each write, log each grant, renew seats, and name its viewers to its neighbors. That was not profiled at this size.

The simulator then gave 18.8 of 20 Gbps and 35.61 dB for 20,000. Its costs fit a site of 2,000, with 2.04 cores against 1.92 to 2.02. At 8,000 it gave 7.5 cores against 9.6, so sharded edges now have [costs of their own](simulated-cpu.md#edges-of-many-shards). It knows nothing of steps that wait for their slowest shard.

## Random schedules

Fresh seeds play with one to five shards. Of 200 from seed 91,000,000, seven had a late base layer with shards, and four of those without. That build was from the middle of a rewrite of the fetcher.
The three that failed only with shards passed on a later build, whose schedules may differ. Their cause was not traced.
