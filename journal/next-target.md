# The next target in the simulator

**Question.** What limits 200,000 viewers on 240 uneven sites with 1,000 two-hour shows first?

**Answer.** The origins, once a region is lost. Its viewers go to sites that do not hold their shows. [With kept tiles](#with-kept-tiles), it is the second that their failover takes, [also at full size](#the-whole-judged).

## At full size

`scenarios/next-target.yaml` was played once, on the product of commit `c716f50a`, with origins of no limit and with no record, so the promises were not judged. 51,881 viewers failed over.

| Figure | Value |
|---|---|
| Stalled | 0 s |
| Slowest to be ready | 0.86 s |
| Slowest to resume | 1.89 s |
| `worst5_db` | 35.66 |
| `worst5_db` on links under 10 Mbps | 31.47 |
| Regrants at the viewer, p99 | 98 ms |
| Moves by steering | 40,923 |
| Most viewers on the largest site, which is the nearest of 20,000 | 14,441 |
| Its cores, of 32, on average | 15.4 |
| **Sent by the origins, on average** | **266 Gbps** |

At 20 Mbps for each site, the origins would have 4.8 Gbps. The run ends 6 s after the crash, has no premiere and no crowd maps, and does not model tickets.

## With 20 Mbps of origin for each site

The same scenario with 10,000 viewers on 24 sites of 10 Gbps, the usual skew, one group of each kind, and `origin_mbps: 240`. Each row is one run, and the last is of a slightly later build.

| Origins | Sites hold | Stalled in all, s | Slowest to resume, s | `worst5_db` |
|---|---|---|---|---|
| No limit | Their own viewers' shows | 0 | 1.5 | 38.63 |
| 20 Mbps a site | The same | 193 | 7.0 | 31.43 |
| 20 Mbps a site | Also what [placement](placement.md) gives them | 4.7 | 4.1 | 30.31 |

`cache.warm` does not include placement, so for the last row a patch gave every site each show's catalogue, and the base layers that it owns for its region. **The target of no stall is missed either way.** By reading, a base layer that is due goes past its owner to the origins, though the owner has it (`SourceOrder.hasTime`). Sites [now ask one that has the show](bugs/lost-region-stalls-behind-narrow-origins.md), and the middle row now stalls for under 0.1 s. Refugees' sharp tiles are at no owner, so they stay blurred.

## With kept tiles

`cache.kept` starts each site with the [tiles that it keeps](kept-tiles.md), and the scenario now has that, the mirror and narrow origins. A tenth of it has 20,000 viewers on 24 sites, of whom 6,059 lose their region. Each row is one run of the synthetic show, and nobody stalled in any.

| Sites also hold | The lost region's `worst5_db`, by site | Their base layer in view | All viewers' `worst5_db` | `mean_db` |
|---|---|---|---|---|
| Base layers | 29.8 to 29.9 | 8 to 11% | 30.84 | 42.12 |
| Kept tiles, for 3% of a link | 30.4 to 31.1 | 6 to 8% | 32.40 | 42.17 |
| **Kept tiles, for up to 40%** | **33.1 to 34.2** | 3 to 4% | 35.25 | 42.24 |

- **The first guess** was that the origins' price should not apply to kept tiles. Without it, and the bound below, sites bought what nobody would send, and the base layer's share after the crash rose from 6 to 18%.
- A site also takes its supply to be at most the origins' stated links. Without that bound, a fleet of 2,400 viewers gained 0.3 to 0.7 dB in the lost region, lost 0.3 dB of mean, and fetched twice as much. It was left, since the bound is 4.8 Gbps at full size.

**What limits it now is the failover itself.** Two seconds after the crash the base layer's share is under 1% again. A refugee is blurred for about 0.8 s: 0.4 s while its seat lapses, as at a refuge that has its show, and 0.4 s more because the refuge orders tiles only once it may grant them. The player is there half a second earlier.
To order in that time would need the auction to choose levels for a viewer that may not buy yet. That was not built.

Half of the target was played with the table of a film of an orchestra, and judged: 100,000 viewers on 120 sites, two of them of 100 Gbps.

| Figure | Value |
|---|---|
| Promises broken, seconds stalled | 0 |
| Viewers that failed over | 20,865 |
| Slowest to resume | 1.42 s |
| `worst5_db` | 41.35 |
| The same in the lost region, by site | 34.9 to 37.3 |
| Sent by the origins, on average | 0.11 Gbps of 2.4 |
| The largest site's viewers | 13,382 |
| Its cores, of 32, on average | 21.4 |
| Its regrants' p99 | 130 ms |
| Trace chunks that were saved when their viewers left | 82% |

So next come the largest sites' CPU, and the traces, whose loss was later found to be [the simulator's](every-trace-saved.md#unsaved-in-large-simulations). The run took 14 minutes on four cores, with 21 GB alive and a record of 9.5 GB. The whole did not fit then. With the film and a record it outgrew a heap of 37 GB at second 9. With neither, it was stopped at second 16, when 35 of 38 GB were alive. It should take about 48 GB, and 20 GB of disk.

## What the simulator needed

The run took 56 minutes on two shared cores, 91 minutes of CPU and 37 GB. Its profile is flat, and its queue of events takes about 4%, so the engine was left alone. Three things were in the way.

- Each dial searched the list of sites at every hop of its detour, which took 12% of the time after the crash.
- Each warm site had its own copy of each show's 450 extents.
- With a heap over 32 GB, Java's references take eight bytes. `-XX:ObjectAlignmentInBytes=16` keeps them at four; about 29 GB were then live.

## The whole, judged

**Question.** Do the promises hold at full size behind narrow origins, and do the lost region's viewers get 34 dB? That needs a machine with 64 GB and 20 GB of disk to itself.

**Answer.** The promises hold, and nobody stalls. **The 34 dB are missed at 14 of the 60 lost sites,** which have 54% of that region's viewer-seconds.

This is one run of commit `9ebb73025`, with the orchestra's [4K mosaic](untiled-rival.md) as every show's `video`. It took 9 minutes on 24 cores, with up to 43 GB alive in a heap of 58, and 18 GB of disk.

| Figure | Value |
|---|---|
| Deadlines missed, of 2,618,364 | 0 |
| Viewers that failed over | 52,224 |
| Their base layer came after, p50 and slowest | 0.96 and 1.50 s |
| Their grants | 1.18 and 1.66 s |
| `worst5_db` | 39.12 |
| The same on links under 10 Mbps | 35.92 |
| The lost region's median site | 34.64 |
| Its best site | 39.75 |
| **Its worst site, which is its largest, with 8,638 viewers** | **31.90** |
| The worst site of the other regions | 39.37 |
| Sent by the origins, on average | 0.21 Gbps of 4.8 |
| The largest site's viewers | 17,102 |
| Its link, on average | 87 Gbps of 100 |
| Its cores, of 32, on average | 25.3 |
| Its regrants' p99 and longest | 104 and 259 ms |
| Trace chunks that were saved | 659,086 of 659,087 |

**What limits it first is the time of a failover.** The base layer's share of all views rises to 15% for about a second after the crash, and is under 1% a second later. Sites at the region's two ends, whose neighbors live, score 37 to 40 dB. Those in its middle score 32 to 35. The origins are nearly idle, and no site passed its capacity.

The figure depends on the run's length. A viewer is scored for about 12 s, so one blurred second is more than its worst 5%. The worst site had 5.8% of its view at the base layer.

**Next come the largest site's link and CPU,** whose regrants already miss their 100 ms. The traces' backlog of the earlier runs is gone.

The run ends 6 s after the crash. It has no premiere, crowd maps or sales, and its costs of CPU are the simulator's constants. The synthetic show, which did worse at a tenth of the size, was not played whole.
