# What a cold site sells when its CPU is short

This follows [the first work on the cold path](cold-path.md), with the same scenario: 2,000 lone viewers, an empty disk and four cores. The goal of 9.3 Gbps and 36.0 dB **is still missed.**

## The problem

We expected the five copies of a fetched byte to be the next bottleneck. A profile at 5.1 Gbps fetched and 6.3 sent said otherwise.

| Work | Cores | Floor |
|---|---|---|
| SHA-256 of tiles | 0.42 | 0.42 |
| Receiving, and AES-GCM | 0.19 | 0.19 |
| BoringSSL's two copies and its wrapper | 0.09 | 0 |
| The copy into the answer's buffer | 0.07 | 0 |
| The copy into a slab | 0.09 | 0.07 |
| The indexes' hash trees | 0.07 | 0.05 |
| Requests, HTTP and their timers | 0.27 | 0 |
| The rest of the cache's thread | 0.28 | 0 |
| Writing to the disk, and reading it | 0.32 | 0.1 |
| The collector and the compiler | 0.18 | 0 |
| Sending, bids and the auction | 1.65 | 0.7 |
| Other | 0.21 | 0 |
| **All** | **3.84** | **1.5** |

To receive straight into a slab would save 0.09 cores of 3.84, so it was not built. The floors of the last rows are estimates.

Counters, once a second, showed that the site wasted more than that by how it sold.

1. **A late fetch emptied ticks.** Its wait went to the writers' governor, which answers within one tick. But a tile is ordered several ticks before it is sold, so an empty tick saved no fetch. In five seconds of one join the site fetched 14,000 batches of sharp tiles and sent next to none.
2. **It then stopped answering turns at once,** as a site does that has CPU only for the base layer. That made the regrants of 300 ms on a noisy host.
3. **What a tick left unsold went to reading ahead.** A tick is unsold while its tiles are on their way, so the site fetched more just when it was late. Base layers took up to 520 MB/s, where they play at 330.
4. **It still guessed,** for the segment on screen, at every bid.
5. **The backlog lay in sockets.** In one run 146 MB of base layers were in flight and over a second late, where none that was due could pass the others.
6. **A long queue lowered the price.** A viewer whose tiles do not come within 200 ms counts as stuck, and its demand leaves the market. The queue could hold a quarter of a second of the *link*, which is a whole second of what such a site fetches.

## The design

- `FetchShare` is the part of the link that the CPU can fetch. It moves by at most a half in a second, and always leaves 5% for sharp tiles. While it is below 1, a tick's leftovers read nothing ahead.
- A site that is short of CPU makes no guess. It has in flight what it takes in within a fetch's time and 80 ms, and queues another 80 ms.
- A busy site gathers its fetches for 5 ms, and not 1. The disk's answers share the wake-ups of the cache's thread.

## What each change gains

`lumen run` on a machine of 32 virtual cores. The same code gave 5.1 to 7.1 Gbps there, by what else the host ran, so only runs that were made at the same time compare well. Two runs side by side share real cores, and both send a quarter less.

| Runs | Version | Gbps | `worst5_db` | `regrant_ms` p99 | Max |
|---|---|---|---|---|---|
| In turn | Before | 5.11 | 29.9 | 344 | 481 |
| | | 5.18 | 30.4 | 277 | 417 |
| | | 7.09 | 32.6 | 46 | 324 |
| | Only longer gathering and fewer wake-ups, on a noisier host | 4.34 | 30.0 | 319 | 439 |
| | | 4.91 | 30.0 | 274 | 450 |
| Side by side, in a new machine | 0.6.1, which missed 151 deadlines | 2.87 | 29.3 | 293 | 413 |
| | All but the bound on the queue | 4.51 | 29.7 | 104 | 243 |
| Side by side | No guesses, and the bound on bytes in flight | 5.72 | 31.7 | 92 | 396 |
| | And `FetchShare` | 5.21 | 31.5 | 98 | 334 |
| Side by side | No guesses, and the bound on bytes in flight | 5.52 | 30.9 | 119 | 424 |
| | And `FetchShare`, with touched slabs | 5.44 | 31.1 | 52 | 174 |
| Alone | All but the bound on the queue, with touched slabs | 7.67 | 34.7 | 46 | 105 |
| Alone, in another machine | **All of it, as it now stands** | 6.34 | 31.6 | 49 | 129 |
| | | 4.60 | 30.2 | 59 | 119 |
| | | 4.69 | 29.8 | 59 | 164 |

So longer gathering showed no gain at the site. **`FetchShare` buys regrants and no bytes:** its five runs on shared cores had a p99 of 52 to 104 ms and a longest of 174 to 334. It dipped to the base layer in the join's second second, which the old rule reached later and less deeply. The bound on the queue was added for that, **and has shown no gain.** The last three runs waited 2, 25 and 23 s for their host's cores, and the best one 0.4 s. They also have a higher priority for the writers and the disk's readers. Which of these cost the bytes is not known.

From a warm disk, `on-demand` took 3.49 cores for 9.02 Gbps, beside 0.6.1 with 3.47 for 9.21. Its goal was 0.75 times the cores, and nothing here was aimed at it.

## Wrong guesses, and what was not built

| Idea | What we found |
|---|---|
| Direct writes | For 184 kB, a direct write took 121 to 132 µs of CPU, against 82 through the page cache, and reading it back 80 against 22. They win only while a new virtual machine first touches its memory, when the writer takes 0.55 cores in place of 0.2 |
| No writes while CPU is short | By the profile, the base layers' writes and reads cost 0.32 cores and save 0.4 of fetching, even within these 30 s |
| Touching the slabs at the start | It would spare the first join in a new virtual machine 0.4 cores for six seconds. Once the machine had run before, it gained nothing: 5.39 Gbps against 5.47. It would cost every full site 1.6 GB |
| Rehearsing the fetches | The compiler takes 0.7 to 0.9 cores during the join. It compiles about 1,300 methods then, from forty packages, so a rehearsal would need a disk and an origin of its own. That is the largest part of the join's dip that is left |
