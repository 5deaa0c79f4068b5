# What the edge caches, and how it fetches

The threads, windows and timeouts here have since been [replaced](cache-machine.md).

## The problem

One second of a show is 18 MB over all levels, and a viewer of a full site is sent about 0.58 MB of it.
The starting plan fetched whole packs. That is right for a showing: 2,000 viewers share one playhead, and
the origins send 144 Mbps. On demand each viewer is alone in its segment, and whole packs would be
2,000 x 144 Mbps = 288 Gbps into a site that sends 10. That was arithmetic, so it was never built.

## The choice

The cached unit is one sharp tile, or one whole base layer. The auction treats every tile as available,
tells the cache what it expects to sell in the next segment, and skips a miss for one tick. Whole packs
are fetched only for a crowd: 32 viewers are sent about as many bytes as one segment weighs, so the rule
never much more than doubles the traffic.

| Option | Why not |
|---|---|
| Guess in the cache: a tile used in one segment is fetched for the next | The auction already knows the bid and the price. Not built |
| Caffeine for memory and disk | It admits by frequency, and what is read ahead or warmed has never been used. It keeps only the shows' handles |
| A file for each tile | About 20,000 new files a second on demand. Not built |
| One log for the whole disk | Needs an entry in memory for each tile. One file for each segment carries its own table |
| Mapped tiles | A mapped file can rot after it is checked. Tiles began as arrays on the heap, and [moved off it](#tiles-off-the-heap) later |

## What went wrong

All with 400 viewers scattered over two-hour shows, on a machine that other work kept at a load of 30
to 80. They are single runs.

**The index, not the tiles, filled the heap.** A decoded index was about 900 objects, and a cache holds
over 10,000 indexes. The collector spent 0.60 of a core marking them. With each hash tree in one array
it spent 0.06.

**One request for each run of adjacent tiles collapsed at a cold start.** A request costs an origin
about 250 us. While the first viewers have the link to themselves they buy every tile, the queue grew to
its limit of 2 s, and the origins were kept busy with tiles whose time had passed. Base fetches slowed
down with them, passed 200 ms, and were sent twice. Three changes went in together: one request for all
the tiles that a segment lacks, a limit of 500 ms in the queue, and 144 connections in place of 256.

| Byte scale 0.05 | Requests/s | Ready to play, p99 | Stalled | Mean dB |
|---|---|---|---|---|
| A request for each run | 9,040, and 5,050 dropped | 7.9 s | 1,734 s | 29.05 |
| A request for each segment's misses | 2,355, none dropped | 0.88 s | 0 | 35.19 |

**Evicting by segment dropped tiles that were in use.** With several viewers in each segment every segment
is recent, so the choice was as good as random. Evicting by fetch, with a time for each tile, cut what 300
viewers at real size evict from 51 to 35 MB a second, and left their quality the same.

**A small link does not make a small edge.** At a small byte scale the launcher gave the edge the serial
collector and no optimising compiler. With 1 GB of cache that paused for 1.2 s. An edge now counts as
small only if its cache is small too.

**Base fetches must not share a slow source equally.** 400 viewers who joined within 2 s on starved cores
waited 3.6-4.5 s for their first base layer, while the sharp lane ran at full width. It now narrows to
an eighth while a viewer has waited 100 ms for a base layer. That change was not measured by itself.

## Slow sources

A fetch that is 200 ms late is repeated at the next source, and not cancelled. Cancelling would close a
TLS connection, and would starve a site whose origins are all more than 200 ms away. A source is marked
down only if it has answered nothing since the late request, so one slow file does not condemn it.
Read-ahead waits four times as long, since under load the repeats doubled the origins' work.

## Tiles off the heap

On demand at real size a full site took 4.7 cores, against 2.3 for a showing. The guess was the collector. `perf`
said that it was the fourth largest cost. The cache held 1.4 GB and fetched so fast that a tile stayed about 2 s, while
the auction asks for it up to 2.5 s ahead. And every fetched byte was written to a disk cache of 512 MB, which kept it for about a second.

`catalogue-real-size.yaml`, cores over 10 s with all viewers in (the first under `perf`). One run each, on 14 cores of a machine at a load of 22 to 55.

| Threads | Arrays on the heap | Slabs, 1,950 MB | Slabs, 1,790 MB | Slabs, 1,660 MB |
|---|---|---|---|---|
| Writing to disk | 0.73 | 0.01 | 0.01 | 0.00 |
| Receiving from origins | 0.68 | 0.28 | 0.37 | 0.46 |
| Hashing | 0.54 | 0.16 | 0.23 | 0.29 |
| Collector | 0.44 | 0.05 | 0.09 | 0.11 |
| The cache's own | 0.17 | 0.13 | 0.17 | 0.19 |
| Serving viewers ([naps](edge-jvm.md#naps-between-ticks) came in too) | 1.92 | 1.24 | 1.26 | 1.31 |
| All | 5.04 | 2.15 | 2.42 | 2.76 |
| Peak memory, MB | 2,941 | 3,801 | 2,919 | 2,923 |

The first size let the heap grow beside the slabs, and broke the memory goal. The second left too little heap for
indexes ([edge-jvm.md](edge-jvm.md#a-small-heap)). The third is the size that stayed; that run still had one generation and the leak below. The cost is steep in the size because this
scenario's tiles in use come to about 2 GB.

| Option for reusing memory | Why not |
|---|---|
| Reference counts, as Netty's buffers have | Four threads take part, and a lookup would race with eviction. A pooled allocator's fragmentation also loosens the limit. Not built |
| Pages of one size, with true LRU | A tile would no longer be one buffer, and at a small byte scale it is far smaller than a page. Not built |
| Large arrays on the heap, never reused | Safe for free, but the collector would still have to run at the cache's pace. Not built |
| **Slabs filled in turn, reused after a fence** | The site copies what it is lent into bursts in the same tick. So one task that passes through the site's thread and each network thread proves that nobody reads an emptied slab. Whoever keeps bytes longer (the disk, a neighbor) gets a copy |

A tile that was used in the later half of its stay is copied to the newest slab. "Used at all" would copy
nearly everything, since a tile is fetched because it will be used once.

**A leak that the large heap had hidden.** With 896 MB of heap, a cold start ran into degenerated collections, and clearings took
137 ms. The first guess, from a G1 log, was that dead objects in the old generation kept fetched arrays alive. But one generation
had them too, so they were live. A read-ahead fetch that came to be needed was put in the urgent queue and left in the other, with its
result. At a cold start that other queue hardly moves, and it held about 600 MB.

## How many make a crowd

In the fleet, an average site has ten shows and 27 Mbps for each viewer, so five viewers are sent as much as a segment weighs. Picking
out their tiles took a third of an edge's CPU at byte scale 0.02. 333 viewers, two runs of each, at a load of 16 to 28:

| A crowd is | Edge, cores | Of that, the cache's path (first run) | One origin's CPU in the run, s | Fetched, MB |
|---|---|---|---|---|
| 32 viewers | 0.57, 0.53 | 0.19 | 12.8, 11.9 | 80, 80 |
| **By the viewers' share of the link: 5** | 0.49, 0.45 | 0.10 | 9.0, 8.9 | 96, 96 |

`worst5_db` was 41.39 in both runs of the first, and 40.21 and 41.40 in the second. The worse run shared its cores with two others, and its join was slow.
At real size the rule stays at 32, since there the bytes cost more than the requests. A rule by byte scale alone was rejected by arithmetic: a
full site at 0.25, scattered over 480 segments, would fetch all of them whole, four times its cache.
