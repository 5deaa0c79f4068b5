# Purging traces in proportion to what goes

**Problem.** Any delete or expiry swept every stream and rewrote the whole store. One showing is 63 GB a store, so a store that keeps 90 days would never have finished.

The layout caused it. Chunks lay in the order of show and viewer, so a day's were spread over every table. Each chunk's key, with the viewer's name and the chunk's hash, was also in its stream and in the index of its window, so a viewer's were spread over every table of those.

## Options

Only the last was built. The others were weighed by arithmetic.

| Option | Outcome |
|---|---|
| Keep the layout, and rewrite only the ranges that a delete touched | A viewer still costs all of its show's streams and index, about a seventh of the show. A day still costs everything |
| Keep chunks in the order of the streams, encrypted with a key for each viewer | A day is one range. But a deleted viewer's bytes stay, and an export reads at random |
| A database for each day | A day is one folder. A repeat must be looked for in every day, and a viewer costs what it did within its days |
| **Give each viewing a *slot*, numbered as viewings begin** | A viewing is one range, and so is a day |

## What follows from slots

- **A directory** leads from show, viewer and viewing to the slot, in the order that exports have always had. Nothing changes between stores, so old and new ones work together.
- **A stream names a chunk by slot and number, with its hash masked** by a secret of the slot. A viewer's delete leaves those rows, and erases the secret. What stays is the name in the tombstone, and how many chunks stood where in the streams; that stayed before too.
- **The index of windows** lies inside the slot. Outside it, a viewing has one row for every 16 windows. A store looks at no more than 12,288 of those for one map, so a window that very few of a stretch's many viewers have reached can be missed.
- **Each erasure notes its range in the same write,** and a purge drops the note only after it has rewritten the range. It then rewrites the notes, which say what the viewer watched.
- **Tables are cut by kind of row,** so that the small rows' ranges cost no table of chunks.
- **A purge waits until the engine has removed the old tables.** A compaction elsewhere keeps them alive, and the old purge did not wait for that.

**Earlier chunks are not moved.** Moving them in the order of the streams would hold both copies for long, which could fill a disk that holds the only data that cannot be made again. They are read where they lie. A delete that meets some still sweeps the streams, and rewrites parts of them and the show's old index; their expiry can still rewrite all the old chunks. A store that starts with an empty folder copies everything into slots.

## Figures

`./lumen bench purge --days N`, where a day is 500 viewers of 20 minutes. Each range is of three alternating runs, on four cores of an otherwise idle AMD EPYC machine whose disk the sizes shared. The times leave out the 2 s for which a purge waits for more deletes.

| Store | What goes | 0.5.0, s | Now, s | 0.5.0, MB written | Now, MB written |
|---|---|---|---|---|---|
| 0.24 million chunks | a viewer | 2.6 to 3.3 | 0.8 to 1.3 | 297 | 182 |
| 0.72 million | a viewer | 7.5 to 7.9 | 1.0 to 1.2 | 866 | 219 |
| 1.92 million | a viewer | 18.7 to 19.6 | 1.1 to 1.4 | 2,247 | 179 |
| 0.24 million | a day | 8.9 to 9.0 | 2.6 to 3.5 | 187 | 49 |
| 0.72 million | a day | 13.3 to 15.0 | 2.8 to 2.9 | 676 | 182 |
| 1.92 million | a day | 23.4 to 24.1 | 4.3 to 5.8 | 1,795 | 246 |

A purge has a floor of a few tables for each level of the engine. No store over 2 GB was measured. Filling the largest wrote 7.7 GB in place of 12.9, since old days are no longer compacted again.

**Costs.** Reading in the order of an export takes about twice as long in the store, and up to three times with viewings of one minute, which is 3.5 µs a chunk.

**A mistake.** The first version read the chunk's row and its stretch's at every write. With 40,000 viewers a group then saved 15,600 to 22,200 chunks a second, against 23,700 to 28,100 in 0.5.0, and a chunk took 38.6 µs of the store's thread against 24.3. A slot now remembers both, and a chunk takes 24.2 µs against 24.8, in single runs on busy cores. In two alternating runs of 400,000 chunks on eight cores of a shared machine, a group saved 24,400 a second against 25,000 to 25,700, with a p99 of 1.4 to 1.5 s against 1.0. Their export took 8.9 to 9.2 s against 7.1 to 7.5.

## Tests

`PurgeFaultsTest` cuts the power at each write of random stories, on new and old disks, over a model that keeps every byte until a rewrite covers it. `PurgeTest` looks for the bytes in the real engine's files, and opens a folder of 0.5.0.

Two checks were made once, before that last change. A folder of 0.5.0 went through uploads, two deletes and an expiry, and was copied after each of the engine's 1,105 writes, syncs, renames and removals, both whole and without its unsynced bytes. All 2,210 copies held every confirmed chunk, and none held a deleted one after its next purge. Folder entries were taken as synced. And three real stores were upgraded one at a time amid uploads and deletes, a store of 0.5.0 copied from new ones, and a backup of 0.5.0 was restored.

## Towards 20 GB

With 2,000,000 chunks of 40,000 viewers, a store has 2.4 GB. It refilled in 58 s, exported in 33 s, erased a viewer in 4.9 s, and one show of ten in 38 s.

17,000,000 chunks, taken for 20 GB by proportion, were tried once, at commit `00291ea66` on 32 idle cores. `bench trace-stores --folder` kept the stores between the steps.

| Step | Seconds | If linear from 2.4 GB |
|---|---|---|
| Fill, at 20,339 chunks a second; every chunk was read back twice | 836 | |
| Export, to memory in place of a disk | 202 | 283 |
| Two restarts, one of them empty, and a read-back of all three stores | **stopped at 900** | 495 for the refill, and up to 270 for the read-back |
| Erase a viewer | 5.8 | |
| Erase one show of ten | 199 | 319 |

The stopped step printed nothing, so the refill's own time is not known. The erases ran after it, so one of the three stores may have held less. The delete said 100,000 chunks, which is where it stops counting.

By reading, there is one cliff ahead. A refill reads chunks in the order of their upload, which goes round all viewings of a showing. The engine keeps 1,024 tables of 32 MB open, so past 32 GB of one showing most reads would open a table.

## A refill of 20 GB

**Question.** Did that refill hang, or was it only slow? Three stores of 20 GB do not fit on the one machine's disk, so each gets a machine of four cores, and a fourth uploads.

**It was only slow.** The stores were of commit `543747f15`, with the benchmark's chunks and JVM options, on AMD EPYC machines with 16 GB of memory. One was killed and started with an empty folder, while nothing was uploaded. This is one run.

| Step | Chunks | Seconds | Chunks a second |
|---|---|---|---|
| Fill | 17,000,000 | 465 | 36,500 |
| Fill further, to 20.7 GB a store | 5,000,000 | 138 | 36,300 |
| **From the empty store's launch until it was ready** | 22,000,000 | **663** | 33,200 |
| Read that store back over the network; every chunk was there and true | 22,000,000 | 614 | 35,800 |

- The store of 2.4 GB refilled 34,500 chunks a second, so the time for a chunk has grown by 4%.
- **The proportion was wrong.** A chunk takes 0.94 kB at rest, so 17 million are 16 GB and not 20. The small store's 1.2 kB probably included its log and tables that awaited compaction. Counted in bytes, the refill therefore slowed from 41 to 31 MB/s.
- At these rates the stopped step needed 510 s for its refill and 470 s to read back, which is more than its 900.
- **One peer sends about 20,500 chunks a second,** with half a core, and with no core full at either end. Both sent for the first 400 s, at 41,000 together. Then one had finished, and the other sent the last quarter alone. An even split would take 540 s; more needs more in flight from each peer, we suppose.
- The cliff at 32 GB of one showing was not reached.
