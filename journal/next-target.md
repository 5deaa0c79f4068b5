# The next target in the simulator

**Question.** What limits 200,000 viewers on 240 uneven sites with 1,000 two-hour shows first?

**Answer.** The origins, once a region is lost. Its viewers go to sites that do not hold their shows.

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

## What the simulator needed

The run took 56 minutes on two shared cores, 91 minutes of CPU and 37 GB. Its profile is flat, and its queue of events takes about 4%, so the engine was left alone. Three things were in the way.

- Each dial searched the list of sites at every hop of its detour, which took 12% of the time after the crash.
- Each warm site had its own copy of each show's 450 extents.
- With a heap over 32 GB, Java's references take eight bytes. `-XX:ObjectAlignmentInBytes=16` keeps them at four; about 29 GB were then live.
