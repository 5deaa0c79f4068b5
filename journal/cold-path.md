# A cold site that knows its own CPU

## The problem

In `scenarios/cold-lone-viewers.yaml` and its like, 2,000 lone viewers meet an empty disk. On four cores the site sent under half of its 10 Gbps, and its worst viewers saw the base layer. The goal was 9.3 Gbps and 36.0 dB on those cores, and 0.6 times the CPU of 0.6.1. **Both are missed.**

All runs here are of this scenario, on AMD EPYC virtual machines:

```yaml
name: cold-site
seed: 9601
duration_s: 30
generate: {viewers: 2000, join_over_s: 7, history: 0, rtt_ms: [10, 50], site_cores: [4], shows: 9, show_seconds: 6600, timing: scattered}
```

## What was wrong

We expected the copies of each byte to be the cause. A trace of the cache, once a second, showed a collapse first. With four cores busy, the site took in only 2.8 Gbps, nearly all of it base layer.

1. **It took its own lack of CPU for a queue at the origins.** Pings shared two threads with the fetches, and then waited for the cache's thread. The window fell from 128 MB to between 3 and 20.
2. **It then did what suits a narrow path.** It guessed ahead, which fetched 1.2 bytes for each that it sent. It priced every tile, which took the site's thread from 0.6 to 0.9 cores, and the price swung between 11 and 150,000.
3. **Nothing told the auction.** The governor watched the writers alone, so the site sold a link that it could not fetch.
4. **Reading ahead ordered every viewer's base layer.** One that is missing takes none of the tick, so the loop went on through all 2,000. Memory holds under two seconds of the link, and evicted them unsent. [The order window](from-origins.md) had mended the same fault for sharp tiles.

With seven cores and a window that could not narrow, the old code sent 8.9 Gbps. So the control was at fault, and that run gave the profile.

## The design

- The origins' sockets lie on `FetchThreads`, which hash an answer as soon as it is whole. The two pools of verifiers are gone, and pings and leases have the node's threads to themselves.
- `FetchLoad` measures how long an answer waits for those threads or for the cache's. Such a wait says nothing of a source, so it narrows no window and starts no guess.
- The governor takes it as late work. The site then sells less, and the auction's one price rations the tiles.
- A site that is short of CPU stores no sharp tiles, and fetches nothing that no viewer waits for.
- A tick orders at most 64 base layers for reading ahead, in each shard.

## What each change gains

These are single runs of 1,400 viewers on 7 Gbps, with three cores and 1,434 MB, on ten cores of a busy machine. One bad second decides `worst5_db`, so go by the bytes and the mean.

| Version | Gbps | `mean_db` | `worst5_db` | Fetched for each byte sent |
|---|---|---|---|---|
| Own threads, no guesses, and no writes while CPU is short | 3.00 | 31.8 | 29.6 | 1.51 |
| And the governor hears of it | 3.61 | 33.5 | 29.9 | 1.48 |
| That, and base layers are written | 5.36 | 36.4 | 34.3 | 0.94 |
| The same, with none read ahead after a miss | 5.00 | 35.5 | 32.1 | 0.99 |
| The governor, no writes, and 64 orders | 4.86 | 35.4 | 30.9 | 1.18 |
| The governor, writes, and 64 orders | 5.32 | 36.0 | 31.9 | 0.98 |
| And queued tiles count as late, by a half | 4.92 | 35.7 | 31.7 | 0.92 |
| **By a fifth** | 5.33 | 36.1 | 32.4 | not noted |

The bound on orders cut the base layers that were fetched twice from 200 MB/s to 35. It gains nothing while the disk takes them all, which a full site's does not. Counting the queue gains nothing that these runs can show, but it ended queues of 200 MB, after which over half of all views were base layer for two seconds.
Hashing on the receiving thread was not measured apart. In the profile below, receiving and hashing fell by 11% for each byte, and the cache's thread by a third, with its streams taken out.

## Old and new

Release 0.6.1 and the new code ran in turn, alone on 32 cores. The new code also has the short tick, the cheaper crowd and the origins' bundles. The host took much CPU in four runs.

| Cores | Version | CPU taken by the host, s | Gbps | `mean_db` | `worst5_db` | `regrant_ms` p99 |
|---|---|---|---|---|---|---|
| 4 | 0.6.1 | 2 | 4.29 | 32.1 | 29.7 | 120 |
| | | 210 | 3.76 | 31.4 | 29.8 | 179 |
| | | 181, with the run on 8 | 4.66 | 32.4 | 29.9 | 126 |
| | New | 113 | 4.23 | 32.7 | 29.8 | 340 |
| | | 119 | 4.26 | 32.7 | 29.8 | 343 |
| | | 1 | 6.98 | 35.7 | 32.8 | 46 |
| 8 | 0.6.1 | see above | 9.42 | 37.3 | 34.9 | 97 |
| | New | 1 | 9.34 | 37.5 | 36.7 | 32 |

Nobody stalled. On a quiet host the new code gains 2.7 Gbps and 3 dB, in the one run of each. On a noisy one it gains no bytes, and **its regrants are twice as slow,** probably since the governor now empties ticks there.
An earlier build, on seven cores and beside another run, missed four deadlines during the join. Its fetches were not late, and the cause was not found.

## The roofline

Cores on the edge with eight, over 12 s at 9.1 Gbps. The floors are the profile's samples in the kernel's socket calls, the cipher and the hash.

| Work | 0.6.1 | New | Floor |
|---|---|---|---|
| Receiving and hashing | 2.16 | 1.77 | 1.15 |
| The cache's thread | 0.63 | 0.40 | 0 |
| The disk | 0.35 | 0.32 | 0 |
| Sending | 1.95 | 1.70 | 1.0 |
| The site's thread | 0.52 | 0.47 | 0 |
| Compiler, collector and the rest | 0.21 | 0.26 | 0 |
| **All** | **5.82** | **4.92** | **2.15** |

That is 0.85 of the old cost, and 2.3 times the floor. Sending and the site's thread alone take 2.2 cores, and SHA-256 0.75, so four cores cannot fill this link until sending is cheaper.

## Wrong guesses, and what was not built

- **"Do not write what will not be read again."** With no writes the site did far worse. The disk gives a sixth of what is sent, since viewers follow each other, and it takes the base layers that memory cannot hold. Writing all base layers, past the limit of 128 MB/s, showed no gain in one run.
- **A late probe means a short site.** A pause of the collector came every few seconds, so a site with idle cores never stored a tile. It now goes by the mean wait of a second.
- **Receiving straight into the slabs** would save one copy, which is 0.13 cores. An answer that comes after its timeout could then write into a slab that holds another tile. So a byte is still copied by the kernel, twice by BoringSSL, into a pooled buffer and into a slab.
- **Direct writes.** In a fresh virtual machine, the first touch of the page cache makes the same writes cost 0.7 cores in place of 0.2. That is the next thing to try.
- **Reading from the page cache** was only profiled: 0.70 cores for 8.9 Gbps, of which 0.25 are the read, 0.12 opening files, and 0.08 the checksum.
