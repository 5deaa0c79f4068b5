# A full site from origins alone

## The problem

With 2,000 lone viewers, four cores and no disk, 0.5.0 sent 1.1 of 10 Gbps. After the [disk path](disk-to-socket.md) was rebuilt it sent 3.35, nearly all of it base layer. The goal is 9 Gbps with no missed deadline.

## The roofline

Cores for 9 Gbps, scaled from a profile at 6.8 Gbps on a heavily shared machine, where SHA-256 ran at 1.3 GB/s. An idle core is about half as fast again.

| Work | Cores |
|---|---|
| SHA-256 of tiles and indexes | 0.9 |
| Receiving, and AES-GCM | 0.25 |
| Sending, and AES-GCM | 0.6 |
| **The floor** | **1.75** |
| Three copies: into the answer's buffer, a slab and the frames | 0.25 |
| The rest of HTTP and TLS on the way in | 0.6 |
| The cache's thread, for about 8,000 fetches a second | 0.55 |
| Bids, the auction, framing and the collector, as from memory | 1.4 |

That is 4.5 cores there. So four are enough only if they are idle, and nothing is wasted.

## What was wrong

The first guess was the cost of a request, so bundles and pooled buffers were built first. **Alone they gained nothing:** 3.1 Gbps. The site was not slow, but in a collapse.

1. **The auction ordered everything.** A missing tile takes none of the tick, so one clearing asked for all 1.4 s of the lineup, and again at each step of the price.
   After 200 ms the viewers counted as stuck, the price fell to 0, and they all asked for the top level. 1,000 viewers made 1.6 million misses in 24 s.
2. **Memory kept the wrong base layers.** Any use of an index renewed its base layer, which had been sent, while one that was awaited counted as never used. Each was copied again at every turn of the slabs.
3. **Reading ahead ignored memory.** 30 s for 2,000 viewers are 10 GB, so base layers were evicted and fetched again.
4. **Slabs were freed and mapped again,** since the reserve held 65 ms. A freed slab waited for the collector, and the process reached 4.8 GB. A first touch takes 0.7 to 1.8 s a gigabyte in this virtual machine.
5. **Each fetch copied its index's 28 kB of trees,** and took a new array. The collector never rested.
6. **The fill price wound up** to 10^17 in one second without supply, and took ten to come down.

## The design

- `OrderWindow` orders lots a few ticks before their turn, and grows until their tiles come in time. A lot keeps its price while it waits. The cache takes no more misses while a quarter of a second of the link is queued.
- A near source gets no guesses from bids, but for the segment on screen.
- A fetch carries its pieces' digests. Its answer lies in a pooled heap buffer, which only its last user gives back; any other becomes garbage.
- Above 400 fetches a second of one kind, those for one origin share a request. Each is still queued and answered by itself, so a slow one holds up no other. Below that, and with an origin of 0.5.0, nothing changes.
- What memory cannot keep is read ahead straight to the disk, or not at all.
- Viewers' fetches write at most 128 MB/s to a disk. Even that takes 0.3 cores.

Hashing stays with the JDK, whose SHA-256 already uses the processor's instructions. A native provider was not timed.

## What each change gains

Simulated: 200 lone viewers with 205 MB and no disk, and the fill price held at 0. The link carries 0.95 Gbps.

| Change | Round trip, ms | Fetched, Gbps | `worst5_db` |
|---|---|---|---|
| Memory's rules alone | 0 | 1.78 | 36.14 |
| | 8 | 1.65 | 36.74 |
| | 40 | 1.84 | 36.70 |
| And the order window | 0 | 1.05 | 36.75 |
| | 8 | 1.65 | 36.73 |
| And no guesses | 8 | 1.05 | 36.73 |
| | 40 | 1.12 | 36.03 |

So far sources keep their guesses, which buy 0.6 dB for 60% more bytes.

On real processes, one run each with no disk, on a machine at a load of 45 to 190:

| Change | Viewers | Gbps | `worst5_db` | Missed deadlines |
|---|---|---|---|---|
| None | 2,000 | 3.35 | 29.56 | 0 |
| Bundles and buffers | 2,000 | 3.13 | 29.16 | 134 |
| Memory's rules, with the price held at 0 | 1,000 | 1.57 | 27.43 | 425 |
| The order window | 1,000 | 1.60 | 29.07 | 113 |
| The bound on the queue, with fewer cores for the origins | 1,000 | 2.29 | 22.28 | 859 |
| A larger heap, and a [price](narrow-origins.md) that is 0 until the window is full | 1,000 | 4.85 | 36.63 | 0 |
| Less reading ahead, and earlier bundles | 2,000 | 6.77 | 30.03 | 0 |
| G1, and fetching before the writers; the price wound up | 2,000 | 4.41 | 28.40 | 417 |
| The same with a bound on the price | 2,000 | 6.22 | 29.28 | 141 |

In the last two rows the network's and the cache's threads had a higher priority than the writers, so that a lack of CPU would not look like a queue at the origins.
Newcomers then waited 2.8 s, probably for handshakes and hashing. It was taken out again.

## The collector

G1 [had lost](edge-jvm.md) while tiles and hash trees lay on the heap. Three rounds on a machine of 32 cores, with both scenarios at once on 16 cores each. G1 had compact headers, and its heap was touched at the start.
No deadline was missed. The first Shenandoah round was short of its host's CPU.

| Scenario | Collector | Gbps | Cores | `worst5_db` | Longest clearing, ms | Longest regrant, ms |
|---|---|---|---|---|---|---|
| `lone-viewers`, seed 9502 | Shenandoah | 7.92 | 3.29 | 31.92 | 65 | 199 |
| | | 8.93 | 3.22 | 35.56 | 25 | 108 |
| | | 9.00 | 3.21 | 35.76 | 27 | 107 |
| | G1 | 9.37 | 2.95 | 36.50 | 23 | 108 |
| | | 9.17 | 3.05 | 36.23 | 29 | 96 |
| | | 9.45 | 2.84 | 36.56 | 20 | 93 |
| `cold-lone-viewers` | Shenandoah | 3.73 | 3.66 | 29.55 | 88 | 292 |
| | | 4.52 | 3.61 | 29.67 | 89 | 281 |
| | | 5.64 | 3.78 | 30.08 | 56 | 179 |
| | G1 | 6.61 | 3.72 | 31.34 | 50 | 321 |
| | | 5.83 | 3.67 | 29.89 | 56 | 253 |
| | | 7.05 | 3.72 | 31.92 | 59 | 158 |

A touched heap would make an idle edge take 2 GB. G1 has no soft limit, so `HeapTarget` sets the share that it keeps free and starts a concurrent cycle. An edge with three viewers then peaks at 498 MB.

## Results

`lumen run SCENARIO --network kernel` on an idle machine, again two at once, with a heap that grows. Of each pair of rows, the second has [direct reads](disk-extents.md#direct-reads). No deadline was missed.

| Scenario | The edge's cores | Gbps | Busy cores | `worst5_db` | Longest clearing, ms | Longest regrant, ms |
|---|---|---|---|---|---|---|
| `cold-lone-viewers` | 4 | 6.89 | 3.87 | 31.28 | 49 | 157 |
| | 4 | 7.40 | 3.86 | 31.09 | 53 | 153 |
| | 4 | 7.69 | 3.87 | 32.16 | 41 | 120 |
| | 4 | 7.61 | 3.85 | 32.81 | 52 | 155 |
| | 6 | 9.38 | 4.96 | 35.39 | 30 | 157 |
| | 6 | 9.34 | 4.97 | 35.69 | 26 | 261 |
| `lone-viewers`, seed 9502 | 4 | 9.37 | 3.15 | 36.54 | 18 | 89 |
| | 4 | 9.42 | 3.11 | 36.61 | 35 | 83 |
| | 4 | 9.55 | 3.00 | 36.63 | 13 | 130 |
| | 4 | 9.47 | 2.91 | 36.56 | 12 | 78 |

**Four cores miss 9 Gbps from origins; it takes five.** A cold site reads a third of its bytes back from its own disk. With no disk at all, it was only run on the shared machine.

## The origin

`lumen bench origin --seconds 4`, with `--at-once 128` or `--minio`. The origin, its client and MinIO shared two busy cores, and the compiler was still at work, so these are low. A *view* is one lone viewer's 20 tiles.

| Gbps for each core of the origin | Folder | Bucket |
|---|---|---|
| Single tiles | 1.1 | 0.07 |
| Views | 3.1 | 0.1 |
| Whole packs | 4.6 | 3.3 |

From a bucket each range is a request of its own. So a bucket can feed warming and showings, and not a site of lone viewers.

In the runs with six cores, two origins with a folder took 3.2 cores for 7.5 Gbps.

## What to try next

- While tiles have a price, the site's thread takes 0.3 cores more, since a lot that is undecided is priced again at every tick.
- Answers could be received straight into the slabs.
- An origin could read all of a view's ranges of one pack in one request to its bucket.
