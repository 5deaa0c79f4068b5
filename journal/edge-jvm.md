# The edge's threads, collector and warm-up

All runs here are the reference show with spread playheads, 2,000 viewers, TLS and a kernel-shaped
10 Gbps link, on 14 cores of a shared virtual machine with a load of 30 to 80. Each is one run, and the
crowd was short of CPU in most. Differences under about 20% mean nothing.

## Where the time goes

`perf`, 10 s, 3.4 cores in all, before any tuning:

| Part | Share |
|---|---|
| The kernel's send path, with the receiver's side of the veth pair (zeroing new pages alone is 8%) | 33% |
| TLS: encryption, and BoringSSL's copy | 14% |
| The site's tick, 70% of it in the auction | 15% |
| Copying a burst into one buffer | 7% |
| Reading bids | 6% |
| The compiler | 6% |

The network threads' cost follows bytes and bursts, and little of it is ours to remove.

## Collector

| Options | Clearing p50 / p99 / max, ms | Notes |
|---|---|---|
| ZGC | 12.0 / 38.7 / 140 | |
| G1, huge pages, 10 ms goal | 10.0 / 53.8 / 116 | pauses of 13-40 ms, most of it first touches of memory |
| Generational Shenandoah, huge pages | 10.9 / 47.9 / 68 | |
| ZGC, heap touched first, rehearsal | 12.5 / 36.9 / 71 | |
| G1, the same with huge pages | 7.2 / 26.2 / 44 | pauses of 6-13 ms |
| **Shenandoah, the same with huge pages** | 8.7 / 28.3 / 45 | |

ZGC was the first guess, for its pauses. But a tick is mostly cache and TLB misses, and ZGC keeps its heap
in shared memory, for which huge pages are off by default. G1 was a little faster, but its pause copies
what has just been cached: 18 MB a second in a showing, and fifty times that on demand. Shenandoah has
huge pages and short pauses.

### On demand it went wrong three times

With 2,000 viewers on demand the cache turns over 500-650 MB a second.

| Scenario and options | Collector, cores | Clearing p99 / max, ms |
|---|---|---|
| Real size, 400 viewers, generational | 0.27 | 57 / 96 |
| The same, one generation | 0.12 | 42 / 89 |
| Real size, 2,000 viewers, generational, 3/4 of the cache live, heap + 384 MB | 1.20 | 143 / 287 |
| **The same with all three fixes** | 0.59 | 40 / 51 |

1. Tiles live for a few seconds, which is the worst age for a young generation. Now there is one.
2. Evicted tiles need room until they are collected. The cache holds two thirds of its memory, and the
   heap is the cache plus 512 MB.
3. Warming a show ran out of heap. The first guess was that arrays of 600 kB wasted half of each heap
   region. Regions are now 8 MB, which cannot waste much, but it still ran out. The cause was the HTTP
   client's stall timer, which kept every answer for 1.5 s, at a gigabyte a second.

Tiles have since [left the heap](edge-cache.md#tiles-off-the-heap), which undoes the first two.

## Warm-up

A cold edge loaded its classes and interpreted its code while 2,000 viewers joined. The compiler was busy
for 12 s, and the longest clearing took 68-140 ms. The edge now rehearses for 3 s before it is ready, with
real sockets and TLS, since the handshake and the write path were as cold as the auction. The longest
clearing fell to 44-71 ms in the rows above, though touching the heap first went in at the same time.
Training the JVM ahead of time was not tried: it would need a training run in every build.

Later changes to the rehearsal, and the ahead-of-time cache, are in [cheap joins](cheap-joins.md).

## Pacing a tick's bursts: no gain

A tick's 29 MB is handed to the network threads at once. The guess was that letting it out at 1.1 to 1.3
times the link's rate would keep the shaper's queue short and the kernel's pages warm.

| | Network threads, user + system cores | Shaper's queue p50 / p90 / max, MB |
|---|---|---|
| At once | 0.94 + 1.16; 0.83 + 1.03; 1.04 + 1.36 | 0.4 / 8.8 / 11.0 |
| Paced | 0.87 + 1.38; 1.02 + 1.25; 0.58 + 1.93 | 0.3 / 22.7 / 43.2; 0.0 / 13.6 / 69.5 |

It showed no gain, and was removed. The shaper dropped nothing either way. Netty's pooled allocator in
place of its adaptive one showed none either.

## Handshakes

Handing only the private-key work to a pool would leave key exchange, HTTP parsing and 2,000 ready sockets
on the threads that serve viewers. So a connection starts on threads of its own, and its socket moves once
its ticket is checked. A test blocks the handshake thread, and a viewer is still served.

## A clearing of 111 ms, a second into the join

The guess was that Shenandoah paced or degenerated. The GC log showed neither. The heap started at 1,024 MB
of 2,560, and each of the first two cycles committed about 400 MB (1,024 to 1,408, then to 1,848). With
`AlwaysPreTouch` a new 8 MB region is touched as it is committed, and whoever allocates waits. The second cycle starts when
768 MB are in use, which is a second or so into a full site's join. The 111 ms itself did not come back with the log
on: that run's longest clearing was 45 ms, and its ticks were late during that cycle.

| A loop that allocates 600 kB arrays | Longest allocation | Over 5 ms |
|---|---|---|
| A growing heap, touched first | 18.9 ms | 33 |
| A growing heap, not touched | 6.6 ms | 6 |
| **The whole heap at the start** | 0.3 ms | 0 |

A busy edge reaches its whole heap anyway. An idle one now holds it too.

## A mass join on few cores

`perf` over a join of 1,200 viewers at byte scale 0.1, with everything on 4 cores: the edge's compilers took
3.7 s of CPU, and all its own threads about 2.7 s. A handshake took 1.1 ms, a quarter of it in BoringSSL and a seventh in the
interpreter. The guess had been TLS. The crowd's compilers took 1.7 s, and its threads 3.2 s; it was left as it is.

- The number of threads followed the scaled bytes, so a thin link had one for 2,000 handshakes. It now follows viewers too.
- The rehearsal never checked a ticket. It now does the work of one, on a forgery.
- 3 s were too few for the compiler. The edge now goes on after it is ready, until a viewer comes.

Ready to play went from 1,277 / 1,445 ms (p50 / p99) to 515 / 744, in one run each on a loaded machine.

## Ticks out of phase

One run filled only 7.3 Gbps, with `worst5_db` 32.07. Its record showed ticks of 13 ms in every 25, for 7 s.
Two late calls in a row, during that collection, had made `LinkBudget` take its phase from a late one, and nothing corrected a
phase that was too early. Two calls a tick apart now do.

## All of these together

One run each, on an idle machine of 32 cores. A change to the player's dial budget lies between the two as well.

| `f06d37e`, then `be30f19` | `clearing_ms` p99 / max | Ready p99, ms | `regrant_ms` p99 | `worst5_db` |
|---|---|---|---|---|
| `site-crash.yaml`, the surviving site | 17.9 / 47.4, then 12.7 / 22.3 | 695, then 446 | 457, then 53 | 35.50, then 35.78 |
| `catalogue.yaml` | 49.9 / 100.4, then 25.2 / 28.5 | 607, then 290 | 713, then 63 | 32.07, then 34.01 |
| `catalogue-real-size.yaml` | 16.8 / 36.4, then 15.6 / 24.3 | 394, then 245 | 62, then 58 | 36.12, then 36.17 |

None missed a base deadline or dropped a packet. The first two "before" runs waited longer for their host's cores (74 and
46 s, against 20 and 28), which flatters the change. On 14 cores of a machine at a load of 75, and without the phase fix, `catalogue.yaml` had
44 / 66 ms and 30.59 dB, and missed no deadline either. Before the eviction and collector fixes it had missed three, at 32.17 / 29.69 dB,
and the real-size catalogue had carried 7.7 Gbps at 35.69 / 33.58.

## Naps between ticks

The threads that serve viewers woke 4,800 times a second, nearly always for one bid that then waited for the tick. In a virtual machine a
wake-up is dear at both ends. They now sleep for up to 8 ms at a time, but not in the 2 ms before a tick.

| One run each, load 16 to 30 | Wake-ups a second | User + system, cores | The whole edge |
|---|---|---|---|
| A full site, before (under `perf`) | 4,832 | 0.78 + 1.00 | 2.30 |
| **With naps** | 1,132 | 0.58 + 0.63 | 1.54 |
| 333 viewers at byte scale 0.02, before | 1,022 | 0.20 + 0.07 | 0.61 |
| **With naps** | 498 | 0.18 + 0.07 | 0.57 |

`perf` itself slowed the first row, and slabs and the new collector came in with the second, so the naps' own part is
smaller than it looks. A small edge gains little: it has no optimising compiler, and most of its time is in Netty's Java code.

Encrypting straight from the slabs, with no copy into the burst, was not built. The copy is 0.1 core, much of it cache misses that TLS would inherit, and
without TLS the socket would hold the slab for as long as a viewer cared not to read.

## A small heap

With tiles gone, the heap holds sessions (about 120 MB) and indexes. `catalogue.yaml` is the hard case: it uses 14,400 indexes, 660 MB.
One run each, shortened to 24-30 s, on 14 cores at a load of 22 to 55.

| Scenario | Collector | Heap / indexes, MB | Collector, cores | Clearing p99 / max, ms | |
|---|---|---|---|---|---|
| Real size | G1 | 384, growing to 1,408 | 0.07 | 15.5 / 234 | it touched new regions inside its pauses |
| | Generational Shenandoah | the same | 0.05 | 12.5 / 19 | it took all 1,408 |
| | The same | 768 / 448 | 0.09 | 13.4 / 23 | |
| | Shenandoah | 896 / 384 | 0.11 | 78.8 / 137 | [a leak](edge-cache.md#tiles-off-the-heap) at the cold start |
| `catalogue.yaml` | Generational Shenandoah | 768 / 448 | 1.70 | 95.2 / 170 | 565 MB live: 38 degenerated and 4 full collections |
| | Shenandoah | 896 / 384 | 1.17 | 25.5 / 37 | five cycles a second |
| | G1 | 896 / 384 | 0.53 | 28.5 / 113 | evacuation failures, and full collections of 70 ms |
| | **Generational Shenandoah**, the whole 40 s | 1,194 / 682 | 0.07 | 21.2 / 25 | every index fits |

No collector was the cure. With 384 MB of indexes the edge evicted and decoded them without end, and the hashing threads woke 750 times a second. Indexes do not
shrink with the byte scale, so their share of the cache now grows as tiles shrink. At real size it is still 384 MB, and a full site of viewers who
are all alone in their shows will meet this state unless its cache is raised. Generational Shenandoah was not run in it at 896 MB.
The hash trees are 29 kB of an index's 46; moving them into the slabs is the next thing to try.
