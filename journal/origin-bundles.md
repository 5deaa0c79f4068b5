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

## Not built

| Idea | Why not yet |
|---|---|
| Whole packs on the origin's disk, in front of a bucket | It pays once several sites want the same segments. For one cold site of lone viewers it would fetch about eight times the bytes (computed). It also needs a quota, and must follow unpublishings and repairs |
| Packs that stay open | At most a twentieth of the CPU, and an unpublishing must close them |
| A route for lines that skips HTTP's parsing | At most a sixth |
