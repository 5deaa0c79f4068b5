# A site did not see a full network that its viewers had joined behind

**Found by** playing `scenarios/faults/narrow-network.yaml` again, on 32 idle cores. Version 0.4.0 missed 546 deadlines with 12 late resumes, and `856af2d2` 335 with 18. It had [once missed none](../network-rate.md#what-each-step-gave).

**How it showed.** In a quarter of that scenario, a few viewers got a segment every 1.1 s until they stalled, while most held 5 s and sharp tiles were still sold. Viewers were ready after 0.9 s at the median.

**Cause.** A path counted as queued if its round trip was 50 ms above its own least. The first ten viewers filled the network, and BBR kept a queue of 80 ms standing with hardly any loss.
Everybody who came later had that queue in their least round trip. So at most four paths in five showed a queue, and the site never took the network for full. TCP then shared it equally, and not by deadline.

**Fix.** A newcomer's round trip with no queue is taken to be its least, less the queue that three quarters of the older paths show. It is never less than the nearest viewer's so far. A shared queue under 20 ms counts as none, since it would add up from one audience to the next.
What is inferred counts only once the shared queue has stood for a second. If backing off does not help, each path goes by its own least again.

| `narrow-network`, 16 cores of a machine whose host withheld CPU | Missed | Stalled after starting | Ready p50, ms | CPU withheld, s |
|---|---|---|---|---|
| Before | 433 | 62 | 1,003 | 235 |
| Before | 2,275 | 1,009 | 1,295 | 847 |
| The first version | 0 | 0 | 366 | 359 |
| The first version | 0 | 0 | 464 | 0 |

The version that was kept then ran in turn with `856af2d2`, three times on 16 idle cores. It missed 0, 0 and 3 deadlines with no late resume, against 1,064, 344 and 5 with 15, 16 and 0. The three were not traced.
Viewers were ready after 0.8 to 0.9 s at the median, hardly sooner than before.

**Wrong guess.** The slow viewers' estimated rate sat at its floor, which looked like an estimate that kept itself low. TCP really allowed no more.

**Rejected.** If only paths that had seen a clear network counted, fewer than the eight that are needed were left. If every path were measured against the nearest viewer's round trip, a far audience with one near viewer would look queued.

**Cost.** Where the first viewers all have long queues of their own, and the next are over 50 ms farther away, sharp tiles may stop for about 3 s. That was not measured.

**Failed attempts.** The first version counted inferred queues at once, and took the shared queue of the newcomer's first round. In a simulated rush the queue had grown since the least round trip was measured, and one of 60 seeds missed a deadline that it had kept. Six runs whose base layers took all of the network missed 44 for 23.
Taking the lesser of two rounds mended that seed, and made a viewer leave its site in another test. With the second's wait, the same seeds fail with and without the fix, in 240 simulated runs of three kinds.

**Test.** `PathQueuesTest`. The simulator does not show the fault, since its full queues lose packets.
