# From disk to socket

## The problem

With 2,000 viewers alone in their segments and every tile on disk, 0.5.0 sent 1.5 of 10 Gbps and missed about 7,000 deadlines. A tile was missed, read to the heap, hashed and copied to a slab,
while its lot was asked again at every tick. Each viewer-second also parsed an index into 46 kB of small objects.

## The roofline

At 9 Gbps a site sends 36,000 pieces a second. These costs stay whatever Java does. They are from a profile of the edge on the kernel network, on a shared AMD EPYC.

| Work | Cores |
|---|---|
| `send`, of which 0.22 is the receiving side of the virtual link | 0.57 |
| The kernel's copy out of the page cache | 0.14 |
| AES-GCM | 0.07 |
| CRC32C | 0.03 |
| **The floor** | **0.81** |

Bids, the auction, framing and wake-ups bring a site that serves from memory to 2.4 cores. A disk need add only 0.17 to that, and adds about 0.9.

## The design

- **What is on disk is sold as present.** A burst's tiles make one task for the disk's threads. The burst waits for them at most 50 ms past its turn, while other viewers' bursts pass it.
- **What is unread is taken back.** The writer leaves it out, with all later media of its layer, until the site has rewound its feeds. So the protocol and the players are unchanged.
- **A window bounds what is sold and unread,** for each disk. A slow disk then raises the price, and loses few reads.
- **An index is flat,** and its 28 kB of trees lie outside the heap. It goes 2 s after its last viewer. Catalogs lie outside the heap too.
- **A lot that lacks a tile sleeps** until the fetch ends.

Three designs were weighed and not built:

| Design | Why not |
|---|---|
| The writer reads with `RWF_NOWAIT`, into its own warm buffer | It would save about 0.3 cores, but only on the page cache, which a real catalogue misses. It can still block on a hung disk, and stall a quarter of the viewers |
| One buffer for a whole burst | A checksum covers a whole tile, and most bursts end within one. So each piece has a buffer, and whole TLS records are encrypted from there |
| Each tile stored behind its proof, and no trees in memory | A segment that is only partly on disk needs its trees anyway |

## Results

Three rounds on an idle machine of 32 cores, with the edge on four: `lumen run SCENARIO --network kernel`. The disk was the page cache. "Two shows" is `lone-viewers.yaml` with seed 9502.
"Memory" is the same with one show of 70 s and no disk. Those two ran at the same time, on 16 cores each, and `hundred-shows.yaml` ran alone. No deadline was missed, and nothing on disk was fetched.

| Scenario | Gbps | Cores | `worst5_db` | Longest clearing, ms | Longest regrant, ms | Read for a byte sent | MB |
|---|---|---|---|---|---|---|---|
| Memory | 9.71 | 2.57 | 36.49 | 17 | 86 | 0 | 2,144 |
| | 9.60 | 2.78 | 36.43 | 17 | 98 | 0 | 2,044 |
| | 9.76 | 2.36 | 36.60 | 14 | 74 | 0 | 2,071 |
| Two shows | 8.92 | 3.30 | 33.68 | 46 | 197 | 1.00 | 1,486 |
| | 8.68 | 3.48 | 34.63 | 23 | 201 | 1.00 | 1,486 |
| | 9.33 | 3.23 | 35.89 | 28 | 116 | 1.00 | 1,448 |
| A hundred shows | 9.19 | 3.32 | 36.36 | 15 | 123 | 1.02 | 1,817 |
| | 8.79 | 3.47 | 35.35 | 22 | 114 | 1.02 | 1,813 |
| | 8.91 | 3.43 | 35.76 | 20 | 133 | 1.02 | 1,869 |

The simulator gives `lone-viewers.yaml` 36.80 dB. So these goals are **missed**: 9.3 Gbps in five runs of six, 0.3 dB from the simulator, every regrant within 100 ms, and 1.3 times the CPU of memory, which is 1.4 for a byte.
The rate is lowest while viewers join. The likely cause is that four cores are then full.

Before this work, commit `a714a96c` took 2.33 to 2.50 cores from memory, running alone. So no gain from memory was shown.

One run had its extents dropped from the page cache five times a second, so that the disk gave 575 of the 936 MB/s. It sent 7.68 Gbps at 33.78 dB with no missed deadline, and its reads took 1.28 cores in place of 0.42.

## What each change gains

These are profiles of single runs on a busy machine, where the same code differs by 0.1 cores or more. Several changes shared a run, so each is judged by its own frames.

| Change | Before | After |
|---|---|---|
| Selling from disk, with flat indexes and [extents](disk-extents.md) | 1.5 Gbps | 8.7 and 9.2 Gbps |
| Buffers pooled by size, in place of Netty's pool, which is slow when another thread frees | 0.09 cores | under 0.05 |
| Listing a show's stored base layers once for each plan of the backfill | 0.07 cores | under 0.03 |
| Encrypting whole records in place, and huge pages: the copy and TLS together | 0.38 cores at 8.7 Gbps | 0.34 at 8.3, so next to nothing |
| No copy of an evicted index, and none on the heap when it is read: the collector, with a hundred shows | 0.75 cores | 0.38 |
| Lots that sleep, behind narrow origins in the simulator | 35.37 and 37.88 dB | over 35.5, and 37.95 |

Smaller ladders, proofs written without objects, and the window's rule for stragglers were not measured by themselves.

## What failed

- **A copy for safety filled the heap.** Each evicted index was copied back to the heap, in case a fetch still held its segment. The dead segments were old, and kept their young copies alive until a full collection, every 10 s, with pauses of 400 ms.
  Only 200 MB of 896 were live. Two shows hid this, since their viewers share three indexes in four.
- **A lack of CPU looked like a slow disk.** On an overloaded machine the site fetched 1.6 GB that it held, and missed 8,390 deadlines. Reads are now timed from when a thread begins them.
  The next run, on a machine half as loaded and with those full collections, fetched nothing and missed none.
- **A thin link sold no tile at all.** The window was three ticks, and one base layer weighed more. It is now at least 4 MB.
- **A lot woke 20 ms before its segment came on screen,** and slept again just before a lower level would have done.

## A slow disk and little memory

Simulated, with 200 lone viewers on 1 Gbps, seed 7415, and the disk slowed from the eighth second of 30. Nobody stalled.

| Operations a second | Memory, MB | Origins | `worst5_db` | Fetched, MB |
|---|---|---|---|---|
| No limit | 2,048 | up | 36.80 | 0 |
| No limit | 32 | up | 36.78 | 62 |
| No limit | 16 | up | 36.74 | 417 |
| 3,000 | 2,048 | up | 36.58 | 242 |
| 2,000 | 2,048 | up | 36.24 | 3,144 |
| 0 | 2,048 | up | 36.32 | 3,154 |
| 2,500 | 2,048 | down | 29.37 | 0 |
| 1,500 | 2,048 | down | 29.36 | 0 |

A disk that is once judged slow sells nothing directly, and the copies by which it could recover keep it busy. So at two thirds of the needed speed it was of little use.
It now goes on selling while no other source works. With 100 viewers, no origin, a hang of a second and then 750 operations a second, the mean rose from 31.28 to 33.96 dB. The worst 5% still see little more than the base layer.

## The cost of a byte

- Kernel TLS could not be tried, since the test machine's kernel is built without it.
- io_uring was not tried. Its zero-copy send could save at most the kernel's copy and its pages, 0.12 cores.
- Decoding bids takes 0.02 cores, so they are not decoded in place.
- BoringSSL copies each record once more on its way out, for 0.06 cores.

## What to try next

With a hundred shows, the disk's threads take 0.51 cores, the collector 0.34 more than from memory, the site's thread 0.17 more and the cache's 0.10 more.
`O_DIRECT` should remove most of what a real disk adds. Open files would save 0.07. [A larger heap and G1](from-origins.md#the-collector) have since taken the collector to 0.05 cores, with two shows.

A burst that waits for the disk counts in `WriteQueue.behindUs`, and its 50 ms are more than the 40 that `CpuGovernor` aims for. So a slow read may be taken for a shortage of CPU. This was read in the code, and not measured. Such bursts no longer count.
