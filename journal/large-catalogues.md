# Playing 13 TB of shows on a small disk

A two-hour show takes 129 GB, so every published figure came from short shows that fit in memory. The lab had to play a hundred long ones with 60 GB free,
with no branch in the product and every byte still checked.

## Options

Only the last was built; the figures of the others are arithmetic.

| Option | Outcome |
|---|---|
| Make tiles when they are read, in the origin or a FUSE file system | A manifest vouches for every tile, so 13 TB would be hashed first: over two core-hours. Reads would also cost what no disk does |
| Combine a few packs into a distinct index for each segment | 720,000 indexes take 12 GB, and a tile would repeat just as often |
| Step through 127 segments by a stride of each show's own | A wrong tile would pass one time in 127. But an edge's extent holds 32 consecutive segments, and hardly two extents would be alike, so a warm disk could not be linked |
| **Draw each stretch of 32 segments from a pool of six** | 3.4 GB for the origins, and the same for all warm disks together |

At an origin, a segment's folder is a symbolic link into the pool. Its repeats are hard links to that link, which take no inode. A warm disk is written by the edge's own `CacheFolder`, once for
each distinct stretch, and linked. The edge has no saved index then, and finds the extents by its survey.

## What it cannot show

- A tile passes for another if both have the same place in the same stretch of the pool. That takes an error of a multiple of 32 segments, or of the show, and then happens one time in six. No stretch follows itself. A fault that recurs is caught; a single one may not be.
- The page cache holds the whole pool, so a run measures CPU and not the disk, unless `pool_seconds` is larger than memory.
- Linked extents share their bytes, so damage to one is damage to all. A real MinIO [can be linked too](peak.md).

## Scores

An ordinary synthetic show has a correlation of 0.95 between segments, so 192 of them would be only a handful of samples. The pool's segments are therefore independent. Scores are
taken over viewer-seconds, which that leaves alone. `scenarios/lone-viewers.yaml`, simulated once with 300 viewers:

| Shows | `mean_db` | `worst5_db` |
|---|---|---|
| Whole | 37.544 | 36.770 |
| From the pool | 37.536 | 36.786 |

The simulator takes the pool later than a run does, only where hashing every index would be slow. That keeps the results of earlier scenarios as they were.

## Times

Single runs of `scenarios/hundred-shows.yaml` on a shared machine.

| Step | Cores | Seconds |
|---|---|---|
| Publishing the pool and linking 100 shows, the first time only | 4 | 19 |
| Starting the nodes, with cold disks | 4 | 23 |
| The same, with a warm disk | 4 | 35 |
| The whole simulation | 2 | 48 |

Before it sells a new show, each origin looks for every file of it, which is five million in all. The crowd keeps one index for each distinct segment, and the checker hashes each real file once.
