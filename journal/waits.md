# What users wait for

**Problem.** Each command had been timed once, by hand, at one size and by its own method, and `compare` and
start-up never at ten times the input. `lumen bench waits` now does all of them the same way.

No command's CPU grew much faster than its input, and a node starts about as fast with 1,200 sites in its file as with
120. The guess was that `check` would be the fleet's worst wait. It takes a twentieth of the time of the
simulation that makes its record, and the real record of `scenarios/fleet.yaml` (6.8 GB, 19 s on 4 cores) left 92 MB
live in a heap of 256.

## `compare` and `simulate`, the worst

They were not made faster. In a profile of `compare` no method has over 5% of the samples: players take 45%, and sites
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
