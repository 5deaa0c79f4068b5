# What an edge's cores do, and what limits a large machine

**Problem.** The aims were a quarter less CPU for 10 Gbps from memory, 20,000 viewers on 32 cores within 0.3 dB of 2,000, and 12,000 at real size on 58 Gbps. **All three are missed.** This page says where the time goes, and what was tried.

## A full site's CPU

This is async-profiler with kernel stacks, over 10 s of 2,000 near viewers on 9.4 Gbps, with the [short tick](short-tick.md). The machine was busy, and the edge took 2.9 cores; on a quiet one it takes 2.1 to 2.3.

| Part | Share, % | Ours to cut? |
|---|---|---|
| Soft interrupts: the shaper, and the viewers' side of the link | 13.9 | No; much of it is the lab's |
| `send` | 13.4 | No |
| Zeroing the sockets' new pages | 7.1 | No; it is the kernel's setting |
| AES-GCM | 8.5 | No |
| The rest of TLS, with BoringSSL's copy | 6.7 | Only with records of our own |
| Framing, with its copy | 4.6 | Half: the copy also takes the cache misses that AES would |
| The queue of writes | 4.7 | Some |
| Reading and decoding bids | 7.5 | Half |
| Sleeping and waking | 5.1 | Some |
| Valuing bids | 4.8 | Little |
| The rest of the site's thread | 8.5 | Some |
| The cache and its disk | 6.9 | Some |
| The cluster port | 3.0 | Some |
| The compiler, the collector and all else | 5.4 | The compiler's 3.0 pass |

The floor for 10 Gbps is about 0.55 cores, for AES, `send` and the small messages, so a quiet edge is at four times that. Half of its time is in the kernel and in TLS. To save a quarter, every other row would have to halve. The collector takes under 1%, so less allocation would gain nothing.

**A wrong guess:** that the number of writes matters. Half as many again [cost nothing measurable](short-tick.md#each-step-by-itself) on near sockets.

## Large machines

Each row is one run on 32 idle cores, which the edge shares with its crowd.

| Viewers | Byte scale | Edges, and cores of each | Gbps | Cores used | The site's thread | `worst5_db` | Crowd late by, ms | Stalled, s |
|---|---|---|---|---|---|---|---|---|
| 12,000 | 1 | 1 of 14 | 38.4 | 10.5 | 0.28 | 32.76 | under 200 | 0 |
| 19,500 | 0.2 | 1 of 14 | 17.5 | 10.8 | 0.33 | 33.50 | 612 | 2 |
| 20,000 | 0.2 | 2 of 7 | 4.5 | 11.6 | 0.69 | 20.00 | 5,377 | 210,000 |

**Nothing in the edge is serial at these sizes.** The site's thread is a third busy, and the cache's thread less. At 12,000 viewers the network threads are three quarters busy on average, yet 1% of writes are 60 ms late, and the governor sells less. It goes by the slowest thread, and each viewer is bound to one. Whether that thread is held up by the lab's one shaper, whose queue only one core can run at a time, was [found out later](late-writers.md#the-labs-shaper-is-the-limit-at-12000). Threads that take over each other's writes could gain up to a third. They were not built.

At 9,000 viewers on 12 cores, all eleven threads ran 80 to 82% of the time and waited 6 to 8%. Their cores were 12% idle, with 16% in soft interrupts. So there the load is even, and the cores are nearly full.

**Two edges on one machine collapsed.** Every viewer keeps a standby connection at the sibling, so the join has twice the handshakes and the crowd twice the sockets. The crowd ran seconds late, its viewers ran short and dialed again, and the site never recovered. It was not separated how much of that is the crowd's. So several edges are no way to use one machine until that is known, and the manual does not advise it.
