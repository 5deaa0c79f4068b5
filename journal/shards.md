# A site on many cores

**Problem.** One thread did every viewer's visits, appraisal, sale and bursts. With 8,000 viewers, 40 Gbps and 12 cores, version 0.5.0 sent 21.6 Gbps, and its worst 5% saw only the base layer.

**The roofline.** That work costs about 4 µs for each viewer in each tick, or 3.2 cores for 20,000 viewers. Reading bids and writing bursts cost twice as much, even with tiles of a fifth of their size.

## The design

Shards take each step of a tick together: take bids, visit, sell, read ahead, send, review. Between steps the site's thread owns everything, and does what must be decided once: welcomes, the base layer that is due, the price, and the record.
So admission, seats and steering needed no change and no lock, and the record still has one line for a tick.

- **One price.** `PriceSearch` walks all the shards' `DemandTable`s as one. Credit and the usual distortion are the site's too.
- **Slices.** `LinkBudget.divide` hands out exactly what the tick has left, and takes back the rest only when all shards have stopped. A shard's weight is the least rate that meets all its deadlines at the price, so one that falls behind gets more. One that sells out may then use what the others left.
- **A thread with no core** delays nothing unless it has begun, since the others take its shard.

Shards that tick by themselves would not wait for each other at all. They were not built: each would need its own seats, admission and lease on the link, which is what several machines in one site have.

**What it costs in quality.** Simulated, `full-site` has a `worst5_db` of 36.241 with one shard and 36.238 with four. Its regrants' p99 goes from 39 to 47 ms there, where shards write one after another. A real edge takes from them in turn.

## Who writes

| Design | Gbps, of 8 | `worst5_db` | `mean_db` | Cores | Clearing p99, ms | Regrant p99, ms |
|---|---|---|---|---|---|---|
| **Writers beside the shards** | 6.96 | 32.80 | 36.03 | 4.44 | 15.4 | 229 |
| Each shard on the thread of its sockets | 6.38 | 32.34 | 35.53 | 4.14 | 20.5 | 199 |

These are single runs of 8,000 viewers at a fifth of the size, on six cores of a machine with a load of 25 to 36, so the difference is not proven. CPU for each byte was the same.
The first was kept because a step in the second must wait for every thread to finish its turn of writing. The second is in the commit "Try shards that own their sockets". It still takes its steps together with the other shards.

## What stayed on the site's thread

Its cores at 8,000 viewers, in single runs like those above.

| Change | Cores |
|---|---|
| The first shards | 0.52 |
| An upload no longer has the site's thread appraise its shard's bids; `NetworkRate` looks at 2,500 paths at most | 0.43 |

The first was a mistake that only the profile showed: 22% of that thread's samples. The second was 7%, all in one tick of every eight. Shards then began to empty their own mailboxes, and admission stopped counting everybody whenever one viewer left. Those two were not measured by themselves.

## On idle cores

`./lumen run scenarios/big-site.yaml --network kernel`: 8,000 viewers at real size, on 12 of 32 idle cores. No run stalled or broke a promise. The new version has other changes too, such as fewer copies before encryption.

| Version | Gbps | `worst5_db` | `mean_db` | Cores | Longest clearing, ms | Regrant p99, ms | Longest |
|---|---|---|---|---|---|---|---|
| 0.5.0, one run | 21.60 | 29.66 | 32.81 | 7.30 | 48 | 292 | 330 |
| **Eight shards** | 36.86 | 34.99 | 36.75 | 9.54 | 33 | 129 | 541 |
| | 36.90 | 35.30 | 36.73 | 9.71 | 31 | 116 | 496 |
| | 36.57 | 34.92 | 36.66 | 9.62 | 26 | 105 | 365 |

The goals were 37 Gbps, and a `worst5_db` within 0.3 of a site of 2,000, which has about 36.2. Both are missed. A viewer costs 1.2 thousandths of a core, against about 1.0 at a site of 2,000.

## 20,000 viewers

The machines allowed a process 20,000 open files, so 19,500 viewers were played, on three shows at a fifth of the size, with 14 cores for the edge. In one run nobody stalled and every promise held, but **the site sent 8.4 of its 19.5 Gbps**, and `worst5_db` was 29.71.
Clearings took 10 ms at the median, 47 at p99 and 174 at most, and regrants 534 at p99. The edge used 9.5 cores, and its crowd ran up to 226 ms late.

| One run each; each row adds to the one above | Gbps | `mean_db` | Longest clearing, ms | Regrant p99, ms |
|---|---|---|---|---|
| 14 shards, 14 writers and one collector thread | 8.38 | 31.74 | 174 | 534 |
| **Three collector threads** | 8.10 | 31.60 | 141 | 240 |
| 7 shards and 11 writers | 9.27 | 32.20 | 58 | 269 |

The last row was not kept, since it has not been tried at 8,000 viewers. In the second, the writers took 6.1 cores, the shards' helpers 1.8, the collector 0.9, and the site's thread 0.65 besides its waits for steps.
Four cores were idle, so the likely limit is the length of a tick on the site's thread. What it still does for every viewer is to plan each write, log each grant, renew seats, and name its viewers to its neighbors. That was not profiled at this size.

The simulator gives 18.8 of 20 Gbps and 35.61 dB for 20,000. Its costs fit a site of 2,000, with 2.04 cores against 1.92 to 2.02, and were left as they are. At 8,000 it gives 7.5 cores against 9.6, so it flatters large sites. It also knows nothing of steps that wait for their slowest shard.

## Random schedules

Fresh seeds play with one to five shards. Of 200 from seed 91,000,000, seven had a late base layer with shards, and four of those without. That build was from the middle of a rewrite of the fetcher.
The three that failed only with shards passed on a later build, whose schedules may differ. Their cause was not traced.
