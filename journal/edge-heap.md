# An edge's heap, and its collector again

**Problem.** A full edge touched 1,664 MB of heap at its start, of which 125 to 355 MB were alive. Its young generation was a quarter of that or more, so a pause in a join copied all the new sessions at once.

**Decision.** G1 stays. The young generation is fixed at 64 kB a viewer, which is about a second's garbage. The edge starts with that, twice what its viewers and its own code keep alive, and the cache's share for indexes: 730 MB for 2,000 viewers. G1 grows it as before if indexes need more.

`HeapTarget` is deleted. It grew the heap with the audience by starting concurrent cycles, since G1 would otherwise have filled a large heap with garbage. A fixed young generation cannot do that.

## Memory

Peak resident memory in MB, with the tiles in it. These are single runs.

| Scenario | 0.6.1 | Now |
|---|---|---|
| `reference-aligned`, far | 2,514 | 1,675 |
| The on-demand failover | 2,663 | 1,736 |
| 9,000 viewers | 4,643 | 3,423 |

## Collectors

Each row is one run with the short tick as it was first built, which went back to 25 ms when CPU was short. The first two scenarios ran side by side on 32 cores, and their edges were short of CPU. ZGC and Shenandoah had a soft limit of 640 MB in those two. The longest stop is any safepoint's, with the wait for it, from the process's start.

| Scenario | Collector | Edge's cores | `worst5_db` | Longest stop, ms | Longest clearing, ms | Regrant p99, ms |
|---|---|---|---|---|---|---|
| A far premiere | **G1** | 2.15 | 35.37 | 38 | 26 | 58 |
| | ZGC | 2.17 | 35.14 | 9 | 31 | 104 |
| | Generational Shenandoah | 2.33 | 34.59 | 13 | 23 | 58 |
| An on-demand failover | **G1** | 3.32 | 31.87 | 38 | 10 | 78 |
| | ZGC | 3.52 | 31.57 | 38 | 25 | 67 |
| | Generational Shenandoah | 3.52 | 31.16 | 30 | 17 | 65 |
| 9,000 viewers | **G1** | 9.96 | 36.20 | 31 | 38 | 49 |
| | ZGC | 10.26 | 35.63 | 7 | 57 | 62 |
| | Generational Shenandoah | 10.47 | 36.08 | 6 | 42 | 63 |

The rows of ZGC and Shenandoah also had the shorter base bursts, and G1's had its old heap.

**The wrong guess** was that pauses make the longest clearings. They were as long with no pause to speak of, so a thread that waits for a core is the likelier cause. The concurrent collectors took 1 to 8% more CPU and gave a worse picture in all six runs. ZGC has no huge pages on a usual host, and some JDKs lack Shenandoah.

## Two pauses that were no young collections

G1's longest stops, of 30 to 40 ms, were full collections 2 and 3 s after the start, and took 70 to 105 ms on a busy core. The log names the cause: the space for classes had reached its threshold. A concurrent cycle would do, but an edge [does not unload classes](edge-pauses.md) in those. A third could have come under a crowd, so the threshold is now 256 MB.

With the fixed young generation, a full site pauses about every 1.5 s for 6 to 13 ms. Before, it paused about every 3 s for 7 to 25 ms.

An edge that shares its machine first started with twice its young generation. Its old generation was then always nearly full, and it marked without rest. It now starts with room for its sessions, untouched.
