# Saving every trace

**Problem.** Promise 4 is about chunks that were acknowledged, so a run that saved under half of its traces still said "Every promise held". Two causes were known. An edge took 48 uploads a tick whatever its size, which is what 9,600 viewers send. And viewers of a site that could not reach the stores kept retrying there until they left.

So a run's report now has the share of recorded chunks that were saved, and a site has a backlog, counts by outcome, a warning and an alert.

## A large edge

`lumen run` of 16,000 viewers for 30 s on an edge of 14 cores, at a byte scale of 0.1, on an idle machine of 32 cores. Players record about 87,000 chunks. All leave at the same moment, and wait a second for their last receipt. Each row is three runs, in turn with the first.

| Uploads a tick | Chunks saved | Share | `worst5_db` |
|---|---|---|---|
| 48, as before; six runs | 36,129 to 37,494 | about 42% | 32.9 to 35.4 |
| 384: 48 for each 2,000 viewers | 82,011 to 83,733 | 94.7 to 95.8% | 33.9 to 35.5 |
| **800: one for each 20 viewers** | 86,871 to 87,609 | 99.87 to 100% | 34.7 to 35.5 |

**Wrong guess.** Five times the steady rate looked ample. But at the end of a showing every viewer sends a last chunk at once, and 384 a tick take over a second for those. The limit now follows from that rush. The picture varies as much between runs as between rows, since the crowd is short of CPU.

## A site without stores

| Option | Why not |
|---|---|
| The site is not ready, or sends its viewers away | A move costs picture, and if the stores themselves are down every site would do it |
| The site passes chunks to a neighbor | A second way into the stores, which every rule on deletes and pauses would have to cover |
| The player uses its standby | That is often a sibling or in the same region, and cut off too |
| The player always dials another site | A site keeps one standby for a viewer, so with two sites the two would close each other |
| **Each other site gets a turn: on the standby where there is one, or else on a new one** | Chosen |

`UploadRoute` also serves the superseded player, which had a class of its own for the same walk.

It must not feed an overload. So a player leaves its site only when that has said *retry*, and not when it is silent, which is the failover's business. A round dials at most four sites, and the rest between rounds begins at 30 s and doubles.

On real processes, with one of two sites cut off from the stores for 75 s, all eight viewers had at least three quarters of their 17 chunks saved, in one run. Before, the four at that site had only a few. `UploadRouteTest` has the exact form in virtual time, with the standby cut off too.

**A test that could not fail.** The first one cut a simulated site off from the cluster, and passed with the fix taken out. The simulator cannot cut a site off from the stores alone.

## Unsaved in large simulations

Simulations of 40,000 viewers and more saved only 65 to 87% of their chunks, where [the real peak](where-the-time-goes.md#the-promises-and-the-picture) saved 99.9%. That was listed as a bug of the product, with the advice to add stores. It was the simulator's.

When a run ends, every viewer sends a last chunk, and waits one second. A store then forwards thousands in one tick, in several messages of 256 kB. The simulator gave each message its own delay, so they changed places. A peer drops what comes out of turn, and it is sent again after 600 ms, so one or two messages got through in that second. Real stores send them on one connection, in order.

Now nothing overtakes a message of 128 kB or more. Smaller ones still change places, and all can be lost or repeated, so random schedules are as hard as before.

| 20,000 viewers on 60 sites and one group of stores, for 4 s | Chunks saved | Slowest receipt |
|---|---|---|
| Before | 55.6% | 908 ms |
| After | 100% | 329 ms |

With 33,000 viewers, which is a group's share of the next target, all are saved too. The peak and the next target were not simulated again for this.

The first guess was the stores' limit of 8,192 waiting writes, but their counters showed that none was turned away. `ClusterTest` has the rule.
