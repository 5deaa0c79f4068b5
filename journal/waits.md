# What users wait for

**Problem.** Each command had been timed once, by hand, at one size and by its own method, and `compare` and
start-up never at ten times the input. `lumen bench waits` now does all of them the same way.

No command's CPU grew much faster than its input, and a node starts about as fast with 1,200 sites in its file as with
120. The guess was that `check` would be the fleet's worst wait. It takes a twentieth of the time of the
simulation that makes its record, and the real record of `scenarios/fleet.yaml` (6.8 GB, 19 s on 4 cores) left 92 MB
live in a heap of 256.

## `compare` and `simulate`, the worst

They were not made faster [at first](compare-speed.md). In a profile of `compare` no method has over 5% of the samples: players take 45%, and sites
41%, of which `dragonfly`'s planner is 17. The largest part that could go without changing a result is players'
checking of hash-tree proofs, 8%, and the point of the simulator is that it runs the real player.

| Collector, on `compare` of 200 viewers | CPU in user mode, s |
|---|---|
| G1, the default (kept) | 76, 75 |
| Parallel | 88, 93 |
| Parallel, with compact object headers | 72 |

Four cores of a machine at a load of 45 to 58, so wall times (20 to 43 s) said nothing.

Small heaps showed two faults instead.

| Fault | Before | Now |
|---|---|---|
| `compare` checked that one simulation fits the heap, then ran one on each core | 16 runs of 200 viewers in 96 MB: out of memory after 10 s | As many at once as fit in half the heap: done in 5.6 s |
| `simulate` ran out of memory on a long show, since the estimate counts viewers and not their traces | A stack trace and status 1, which means a broken promise | One line, and status 3 |

| Way to end on a full heap | Outcome |
|---|---|
| Catch the error on the main thread | Its test failed on two cores: a pool's worker ran out again while it recorded the first failure, and printed a trace |
| A handler for every thread, which prints a prepared line and halts | Hung in both of two loops of runs, idle and deaf to SIGTERM |
| `-XX:+ExitOnOutOfMemoryError` in the launcher | Chosen: status 3 in 20 runs of 20. Its line does not name `LUMEN_JAVA_OPTS` |

## Export

A fifth of the samples were the decoding of each chunk's samples on both of the streams that are merged, only to
read the twelve bytes before them for its key. The key now comes from the head alone. In alternating runs of a million
chunks on four busy cores, that took 14.4, 12.8 and 16.8 s against 17.7, 14.6 and 15.3 before: no gain that
shows above the noise. It was kept because it also leaves one way to make a key.

## The engine's library

Trace stores were suspected of leaving RocksDB's 17 MB library in the temporary folder when killed. They do not: it
is [removed once it is loaded](trace-store-engine.md), and `TraceStoresIT` now checks that. Only a kill during the
unpacking itself leaves it. Unpacking into the store's own folder would close that too, but a store must start on a full disk.

## Every run of commit `ee998f4`

These are all three runs of commit `ee998f4`, on 4 cores of an AMD EPYC virtual machine (Temurin 25). Other
work kept the load at 10 to 35 on its 32 cores, and shared those four. Files were in the page cache. CPU and
memory are the most that any run took. Memory is resident memory, and Java takes more than it needs where
there is plenty.

| Command | Input | Seconds | CPU, s | Peak MB |
|---|---|---|---|---|
| `--version` | | 0.4, 0.4, 0.4 | 0.7 | 81 |
| `init` | 120 sites | 1.3, 1.4, 1.5 | 3.4 | 182 |
| | 1,200 | 4.5, 4.2, 4.1 | 7.8 | 216 |
| `publish` | 18 s, 0.3 GB | 1.1, 1.2, 1.1 | 3.1 | 129 |
| | 180 s, 3.2 GB | 2.3, 2.6, 2.5 | 7.6 | 229 |
| `publish` again, which only checks | 18 s | 1.0, 0.9, 1.0 | 2.6 | 346 |
| | 180 s | 1.9, 2.0, 2.2 | 5.7 | 1,277 |
| `traces export` | 100,000 chunks of 4,000 viewers | 4.8, 3.9, 3.5 | 11 | 1,311 |
| | 1,000,000 of 40,000 | 15.2, 14.1, 14.9 | 35 | 2,260 |
| `simulate`, one site for 60 s | 200 viewers | 6.5, 5.2, 5.1 | 18 | 1,002 |
| | 2,000 | 24.2, 37.8, 34.2 | 88 | 3,460 |
| `compare`, one site for 15 s | 200 viewers | 19.4, 20.4, 19.4 | 73 | 4,618 |
| | 2,000 | 180, 194, 188 | 741 | 16,569 |
| The report of a real run of 60 s | 4,000 viewers from 5 crowd processes | 0.3, 0.1, 0.1 | | |
| | 40,000 from 50 | 1.9, 2.1, 1.9 | | |

`simulate` plays a full site faster than real time. `compare` is the longest wait, since by default it is 32
simulations; `--policies` and `--link-scales` cut it in proportion. `publish` syncs what it writes, so a slower
disk sets its time. The report is timed inside the benchmark's own process, on made-up scores.

On 14 cores, at real tile sizes, for 60 s with a site crash. `check` has a heap of 256 MB; the rest of its
memory is the record's own pages, which the kernel can drop.

| Command | Input | Seconds | CPU, s | Peak MB |
|---|---|---|---|---|
| `simulate`, one run | 4,000 viewers on 12 sites | 28 | 211 | 6,463 |
| | 40,000 on 120 | 189 | 2,331 | 30,533 |
| `check` | the first's record, 0.9 GB | 2.3, 2.2, 2.1 | 21 | 1,131 |
| | the second's, 8.3 GB | 9.5, 8.8, 8.8 | 96 | 8,321 |

On a real run's record, `check` also hashes each of the origin's packs that a viewer displayed, once.

From the start of the process until `/ready` answers 200, with TLS, after the last process was killed.
All but the trace store are on commit `28e7909`.

| Node | Input | Seconds | CPU, s | Peak MB |
|---|---|---|---|---|
| Origin | 120 sites in the cluster file, 100 shows | 1.2, 1.0, 1.2 | 2.4 | 114 |
| | 1,200 sites, 1,000 shows | 1.5, 1.3, 1.8 | 4.6 | 144 |
| Registrar | 120 sites | 2.3, 2.5, 2.4 | 2.8 | 118 |
| | 1,200 | 2.5, 2.3, 2.3 | 3.7 | 148 |
| Trace store | 100,000 chunks | 2.1, 1.5, 1.7 | 3.5 | 205 |
| | 1,000,000 | 1.4, 1.3, 1.3 | 2.9 | 170 |
| Edge, 10 Gbps | 120 sites, 7,200 segments in its disk cache | 6.3, 5.1, 4.9 | 17 | 1,120 |
| | 1,200 sites, 72,000 segments | 6.6, 5.4, 5.5 | 17 | 1,114 |

A registrar's time includes its silence of 1.2 s. An edge's includes its
rehearsal of 3 s, during which it already serves. A trace store that has lost its
disk takes as long as the copy.

| Kind | The answer must be |
|---|---|
| `commands` | a cluster file with every site, and for each node a certificate that names it and that the authority signed |
| `nodes` | an origin that lists every show, and an edge that counts every byte of its cache (sparse stand-in files) |
| `publish` | a show whose every tile hashes up to the id that was printed |
| `traces` | every sample that was uploaded, in the exported files; and every chunk, byte for byte, on the restarted store |
| `simulate` | every promise held, and the same report from each run |
| `compare` | the same reports from each run, the first of them equal to that of `simulate` |
| `check` | every promise held, with the same counts as when the record was simulated |
| `report` | the count and the mean of the scores that went in |

## The longest waits, as of version 0.5.0

These are medians of three runs of `./lumen bench waits`, on 4 cores of a busy machine (14 for `check`). `compare` was [timed by itself](compare-speed.md), on 4 idle cores. The rows from `traces backup` to `restart` are single runs on 14 cores.

| Command | Input | Seconds |
|---|---|---|
| `init` | 1,200 sites | 4.2 |
| `publish` | 180 s of synthetic show | 2.5 |
| `traces export` | 1,000,000 chunks | 14.9 |
| `traces backup` | 1,000,000 chunks | 12.3 |
| `traces restore` | 1,000,000 chunks | 36.8 |
| `validate` | 1,200 sites | 2.3 |
| `keys export` | 1,200 machines | 10.6 |
| `restart` | 18 nodes | 89.6 |
| `simulate` | 2,000 viewers for 60 s | 34 |
| `compare` | 2,000 viewers for 15 s | 119 |
| `check` | 40,000 viewers for 60 s | 8.8 |
| Starting an edge | 10 Gbps | 5.5 |
| Starting a registrar, the slowest other node | 1,200 sites | 2.3 |

On 32 idle cores, `publish --video` took 44 s for 30 s of 4K HEVC at 30 frames a second, in each of three runs with 0.5.0's settings. Today's took 1.2 and 1.4 times as long as those, in two runs on four cores of a shared machine. On any number of cores, its one decoder limits 4K to 1.7 times real time, or 0.7 times for HDR. Eight parts of a small ten-minute film were [4.5 times as fast](encoding-in-parts.md) as one.

In a fresh clone on 2 cores, the first `./lumen demo` takes 74 s with its build.
