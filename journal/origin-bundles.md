# An origin's cost for a tile

## The problem

A cold site asks its origins for single tiles and small views, thousands a second. The bytes alone would let a core send about 9 Gbps: one read from the page cache, AES-GCM and one send. An origin sent 1.3 Gbps a core of bundled tiles under the profiler. The goal is 5.

In that profile a quarter of the samples were threads going to sleep or being woken. Each line of a [bundle](from-origins.md) woke a storage thread, which woke the socket's thread, which made a `send` of its own.

In front of a bucket it was worse, at 0.4 Gbps a core. A view's tiles lie in several rows of a pack, each row was a request, and the AWS library is slow for each.

## What each change gains

`lumen bench origin`, old and new in turn, on five idle cores that the client and MinIO share with the origin. Every tile is checked. Tiles are of levels 2 and 3, about 20 kB each.

| Change | Options | Gbps a core, before | After |
|---|---|---|---|
| A bundle's fetches run in turn on one thread, and their frames are written in 256 kB | `--only bundled --at-once 8 --seconds 12` | 2.08, 1.50, 1.89 | 2.80, 2.84, 3.34 |
| One request covers a pack's spans that are at most 512 kB apart | `--only views --minio --at-once 16 --seconds 13` | 0.42, 0.40, 0.47 | 0.67, 0.74, 0.80 |

With the bucket, what the five cores delivered rose from 0.68-0.75 to 1.53-1.70 Gbps. The compiler was still at work in those runs: it took two fifths of the old origin's CPU. The gap of 512 kB is an estimate, and no other was tried.

**Neither goal is met.** After the first change, about a third of the CPU is the kernel's copies and the socket, a tenth AES, a tenth the compiler, a sixth opening and reading the pack, and a sixth routing and parsing each line.

## Keeping a slow read from holding up the rest

A thread for each line was there so that one hung folder stops no other show. That stays: after 3 ms, each line that is left gets its own thread and its own write. A bucket's bundles therefore always go apart, 3 ms later than before.

A timer that waits for *no progress* was dropped on paper. Reads of 0.9 ms would pass it, and put 29 ms in front of a bundle's last tile.

**A wrong guess.** The first version wrote with `writeAndFlush` from whichever thread got there. The timer runs on the socket's own thread, where Netty writes at once, so the end of a large answer could overtake its start. A second reader found that by reading. Writes are now always queued.

## Large writes, and no thread for a bundle

In a cold site's run the origins sent 1.3 to 2.6 Gbps a core. A bundle had four lines on average, since the site gathered for 1 ms. It also cost seven wake-ups, and one of large tiles went apart after 3 ms though it was making good progress.

- A bundle is routed on the socket's thread, and nobody waits for its end.
- It goes apart only after 3 ms in which it has not filled a write of 256 kB. That also catches the reads of 0.9 ms above.
- TLS seals 384 kB into one buffer, for one `send`. **Alone that gained nothing:** Netty's adaptive allocator took and zeroed new memory for each such buffer. These connections now use the pooled one.
- Paths and ids are parsed without streams.

`--only bundled --at-once 8 --seconds 10` ran in turn on five cores of a busy host. The old side already had the new rule for going apart.

| Gbps a core | First | Second | Third |
|---|---|---|---|
| Before | 2.13 | 2.43 | 2.40 |
| After | 3.30 | 3.08 | 3.19 |

On a calmer host two pairs gave 2.60 and 2.76 before, and 3.52 and 3.81 after. **The goal of 5 is missed.** The read, the cipher and the send alone allow about 7.5 on those cores. With a cold site's larger fetches, and the run's log of each, the origins went from 2.7 to 3.5 Gbps a core.

## In front of a bucket

With `bucket_private: true`, the cold site's fetches all go through the origins to MinIO. They become about 10,000 ranged reads a second.

**The SDK's client took three quarters of a read's CPU:** 700 µs in all, with a cold compiler, of which its HTTP client and its signer were 170. `SignedGets` makes the first try with those two alone, and leaves every failure to the whole client. Bodies were also read in the JDK's steps of 2 and 8 kB.

**Whole packs do not help this site.** A lone viewer takes an eighth of the packs that it touches, so they would need some 50 Gbps from the bucket. They help where many sites want the same segment. So `KeptPacks` reads a pack whole at its twelfth request within 10 s.

| Question | Chosen | Why not the other |
|---|---|---|
| Where | 512 MB of memory | A disk needs a quota, and an unpublishing must empty it. No origin's disk holds a long tail, and sites place popular shows themselves |
| After a repair | Only what matches the show's id is kept | With a time to live, a repair would count late. The index is checked too, since another segment's files match each other |
| After an unpublishing | Nothing: the catalogue is asked before any read | |

`--only views --minio --at-once 16 --seconds 11` asks for 20 segments over and over, so it shows this best case: 0.50, 0.49 and 0.48 Gbps a core before, and 5.57, 4.95 and 4.51 after. No fleet was measured, nor `SignedGets` by itself.

**The cold site behind a bucket misses its goal by far.** Two runs sent 3.5 and 3.0 Gbps, for a `worst5_db` of 30.1 and 29.5, with no stall. MinIO took 11 cores and the origins 7, which left the edge on shared real cores. The second run also had a queue of 214 MB at the site, which has since been [bounded](cold-sales.md).

## Not built

| Idea | Why not yet |
|---|---|
| Packs that stay open | An eighth of the CPU for single tiles, but a lone viewer opens a pack only a few times, and a repair must close them |
| A route for lines that skips HTTP's parsing | At most a sixth |
