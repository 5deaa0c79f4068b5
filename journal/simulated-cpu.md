# CPU in the simulator

**Problem.** One crash in a region of one-core edges stalled everybody for good on real processes. The simulator, which charged only for
bytes written, kept every promise. No rule against overload could be tried there, and a real run takes 100 s and 20 cores.

## What a real edge spends

Each thread's run time was read from `/proc` every 2 s, on release 0.3.0, on a virtual machine with other work on its other cores.
The edge had two cores and 1,000 viewers at a byte scale of 0.1.

| Threads | Measured | Charged as |
|---|---|---|
| Serving viewers | 0.51 cores | 35 µs a read, 45 µs a burst, 0.5 ns a byte |
| The site | 0.16 cores | 4 µs for each viewer in each tick |
| Handshakes | 2.7 core-seconds for 2,000, half of them standbys | 100 µs to accept, and 1,200 µs more |
| The optimising compiler | 4.6 core-seconds; 11 to 12.5 on one core | 12 s divided by the cores |
| All, once steady | 0.80 cores | 0.81 by the model |

The split of the serving threads' time into reads, bursts and bytes is not measured here. It follows an earlier profile of a full site.

**The first model was wrong.** It had no compiler and costs about a third lower, and `region-collapse` kept every promise in it. On a
real core the compiler is busy for 40 s after the first viewer, and Linux gives it the same share as the thread that serves everybody.
So the model has a queue for each kind of thread, and shares the cores equally between the threads that have work.

## How close it comes

`region-collapse` with release 0.3.0's players. The simulated column is a tenth of the viewers with `--cpu-slowdown 10`, multiplied by ten. One run each.

| | Real | Simulated |
|---|---|---|
| Before admission by CPU: `mean_db` | 28.72 | 28.95 |
| Seconds stalled | 27,247 | 30,043 |
| Missed deadlines | 18,474 | 26,110 |
| With an early form of it, at limits of 300 ms (real) and 400 ms (simulated): `mean_db` | 31.01 | 32.33 |
| Seconds stalled | 415 | 201 |
| Missed deadlines | 631 | 380 |

It leaves out collections, the cache's threads, and that code runs slower until it is compiled. These runs let one burst queue for a viewer.
The model now [lets two](late-starts.md#the-storms-limits), as a real edge does.

## Edges of many shards

A viewer took 1.17 thousandths of a core among 8,000 at real size, and 0.585 among 19,500 at a fifth of it. That makes 1.25 ns a byte, and 450 µs a second besides. A profile divides those into 20 µs a read, 25 a burst, and 4.5 for each tick.
`CpuCosts.SHARDED` has these. They are a fit to those two runs, on a machine whose other cores were busy with the crowd. Edges of one shard keep their costs, which gave 2.04 cores for a full site against 1.9 measured.

## Harder random schedules

A third of the schedules now give every site one slow core, a quarter begin with full sites, and a quarter are rings of five or six.

The first tame ones were impossible. They only made sure that all messages fit in half a core, so with four viewers a handshake took 260 ms, and three
joins beside the compiler took over 2 s. Seven of the first nine failures were of that kind. The slowdown of a tame schedule is now at most 40.

Stormy schedules had kept their links clean. With poor links, 6 of the first 300 schedules failed under the old player and 2 of the first 200 under the new one. Both of those
had a Wi-Fi link and failed in their first seconds. In seed 2 the home site crashed 0.6 s after the join, two dropouts followed, and the other sites were cold with origins 138 ms away.
Storms now have loss throughout, but no dropout in a viewer's first 2 s. Every site of a stormy ring also knows the site that is spared; without that, some viewers had no working site in reach.
A start that meets both a storm and a dropout can still be late. [Late starts](late-starts.md#the-storms-limits) removed the second limit, and has the sums for the others.
