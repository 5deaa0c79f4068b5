# Extents in place of a file for each segment

**Problem.** A hundred two-hour shows were 720,000 files. Listing them blocked the only writer, at each start and at the end of each warming, and each had an entry on the heap. Every read hashed its tiles again, which took 1.5 cores for 10 Gbps.

## Options

| Layout | For | Against |
|---|---|---|
| One log of large extents, in the order of arrival | Writes are sequential | An index of 200 million pieces for 10 TB. Keeping what is popular means copying it. An unpublished show's bytes stay until their extents go |
| A key-value store such as RocksDB | It is in the project already | Compaction rewrites terabytes, and a full or damaged disk stops the whole store |
| **A file for one layer of 32 segments** | The name says where a piece is, so memory has one entry a file. Evicting and unpublishing are deletes. Damage stays in one piece | It evicts up to 573 MB at once, [cold tiles with hot ones](disk-eviction.md). A disk smaller than a few extents holds little |

Only the third was built. The others were rejected by the reasoning in the table.

Nothing is journaled, because nothing has to be right. The index is a hint, an extent's table is a hint, and a piece is believed only if its CRC32C, mixed with 32 bits of its SHA-256, matches. That also catches an intact piece in the wrong place. It does not stop somebody who can write to the disk; players check the hashes.

## Reading

`./lumen bench disk-reads FOLDER --gb 10` reads an index, a base layer and 20 tiles for each segment through the edge's code, and checks each. For "the disk" it empties the page cache before each pass, and no pass reads a byte twice. The machine was a busy, shared virtual one with a read-ahead of 8 MB, so differences under a quarter are noise. Cores are for 10 Gbps.

| Reader | Page cache, cores | Disk, Gbps | Disk, cores | Device bytes for each sent |
|---|---|---|---|---|
| `FileChannel`; 16 threads on two cores | 0.34 | 5.9 | 2.44 | 2.68 |
| `POSIX_FADV_RANDOM`, a read for each piece; 24 threads on four cores | 0.33 | 11.8 | 1.56 | 1.16 |
| and `POSIX_FADV_WILLNEED` for a burst's pieces first | 0.48 | 13.3 | 1.45 | 1.16 |
| **`POSIX_FADV_RANDOM`, one `preadv` for neighbors**; three runs | 0.39 to 0.44 | 8.2 to 10.5 | 1.73 to 2.09 | 1.16 |
| The same with 8 threads | 0.46 | 7.5 | 1.95 | 1.16 |

`fio --rw=randread --bs=32k` on the same files, once before the second row and once right after the last:

| `fio` | Gbps | Cores | Gbps, later | Cores, later |
|---|---|---|---|---|
| 16 threads, buffered | 14.5 | 1.03 | 13.5 | 1.22 |
| 16 threads, direct | 14.8 | 0.71 | 14.8 | 0.81 |
| `io_uring`, direct, depth 64 | 16.5 | 0.39 | 15.7 | 0.47 |

- Turning off read-ahead is the one clear gain. Java cannot ask for it, so `RandomReader` calls the C library.
- Of the 0.16 extra bytes, 0.05 are the index, and the rest are whole pages and tables.
- `WILLNEED` costs a third more on the page cache, and more threads give most of its gain, so it was dropped.
- **`preadv` showed no gain.** It makes fewer requests, but measured worse than a read for each piece. `fio` was a fifth dearer by then too, and the two were never run alternately, so the question is open.
- A real disk costs about 1.5 cores more than the page cache. `fio` says that direct reads through `io_uring` would save two thirds of the kernel's part, but popular tiles would then lose the page cache. 

## Direct reads

`fio` with random reads of 64 kB, on two cores of a shared machine, twice each:

| `fio` | Gbps | Core-seconds a gigabyte |
|---|---|---|
| 16 threads, buffered | 10.6 to 12.2 | 1.05 to 1.33 |
| 16 threads, direct | 14.6 to 14.7 | 0.62 to 0.69 |
| `io_uring` in batches of 16, buffered | 10.9 to 11.1 | 0.76 to 0.78 |
| The same, direct | 13.1 to 15.7 | 0.19 to 0.23 |

`lumen bench disk-reads`, alternately, three times each:

| Reads | Cores for 10 Gbps | Buffered, beside it |
|---|---|---|
| `O_DIRECT`, one after another (`4c370ae5`) | 1.48 to 1.81 | 1.67 to 1.79 |
| **A burst's all at once, by `io_submit`** | 1.21 to 1.56 | 1.74 to 1.88 |

That looked too small to keep, until a whole edge was run. It had four idle cores and 2,000 lone viewers, and its tiles were dropped from the page cache 30 times a second. One run each:

| Reads | From the disk, GB/s | Reading, cores | Gbps | `worst5_db` | Longest regrant, ms |
|---|---|---|---|---|---|
| Buffered | 1.00 | 1.61 | 8.17 | 35.09 | 117 |
| **Direct** | 1.23 | 1.12 | 8.96 | 35.84 | 86 |

A read first asks `cachestat`, and takes what the page cache has from there, which cost nothing measurable. One miss in 16 goes through the page cache, so popular tiles still enter it.
An edge on `io_uring` was not built. By `fio`, batches across viewers could save another 0.5 cores.

## Starting

A real edge of 500 Mbps, which does not rehearse, with sparse files as extents, one real show, no origin, and the inodes in the kernel's cache. "Plays" includes starting the player's own JVM after the count. The heap is what is live after a collection.

| On disk | Index | Ready, s | All counted, s | Plays, s | Heap, MB |
|---|---|---|---|---|---|
| One short show | saved | 3.0 | 3.2 | 5.6 | 17 |
| 10 TB in 35,100 extents | saved | 3.0 | 3.1 | 4.6 | 26 |
| The same | lacks them | 3.3 | 3.4 | 4.9 | 24 |
| 75 TB in 261,000 extents | saved | 3.3 | 3.4 | 5.0 | 76 |
| The same | lacks them | 3.0 | 7.9 | 9.4 | 74 |

So the heap does grow with what is on disk, by under 1 MB a terabyte, until the limit of 262,144 extents stops it near 60 MB.

## Faults

`DamagedExtentsTest`, `FullCacheDiskTest`, `CacheTakeoverTest` and `DiskTierTest` hold the promises. A real edge with two disks also played 25 s to a real player under each of these:

| Fault | How | Seen |
|---|---|---|
| Power cut | A copy of an ext4 device whose tables and sizes had been written, and whose tiles had not | 13 damaged reads |
| Flipped bits | One in every 20 to 90 kB | 77 damaged reads |
| Hung disk | Pipes in place of one disk's extents | The disk was named |
| Missing disk | An empty, read-only mount over it | The disk was named |
| No blocks, no inodes, read-only | `tmpfs` | 15 to 211 writes skipped |
| Quota | A preloaded `writev` that gives `EDQUOT`, since the kernel had no quotas | 12 writes skipped |
| Takeover | 200 segments that 0.5.0 had warmed, and an origin with no tiles | All converted |

Every run had sharp tiles throughout, and the player reported no trouble. Two stalled, by 0.5 s (inodes) and 0.24 s (quota), when the whole cluster shared two cores with another. Neither did in two runs each on six cores. The lack of CPU is the likely cause, and was not proved.

An old file is hashed before its tiles get checksums, or rot would be sealed in. It is deleted only after the extent is synced.
