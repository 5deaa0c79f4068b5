# Where a cold site's time goes

**Problem.** A full site of lone viewers with an empty disk should send 9.3 Gbps and score 36.0 dB on four cores. It sent 4.1 to 5.4, and [earlier work](cold-sales.md) had not found out why. It now sends 6.9 to 7.4 on a quiet host, and scores 31.9 to 33.1. **The goal is still missed.**

The scenario is that of [the cold path](cold-path.md), played by `lumen run` on AMD EPYC virtual machines of 32 cores. A script read each of the edge's threads' time on a core and in its queue twice a second. Shares within a thread are from one profile by async-profiler, taken before the change below at 4.8 Gbps.

## The table

This is the middle one, by bytes, of three runs of commit `0165f810b`. The job has one machine, so the rows for a half and the tail are of viewers. The report has no 90th percentile, and the shares are of all four cores over each whole phase.

| | The join, seconds 0 to 8 | Play, seconds 8 to 29 |
|---|---|---|
| A request is | from joining to the first base layer | a regrant, over the whole run |
| **Its limit** | about 100 ms | 2 ms |
| **Half had finished** | 176 ms | 19 ms |
| 99% | 492 ms | 66 ms |
| The last | 803 ms | 154 ms |
| Gbps sent | 4.8 | 7.7 |
| Gbps received | 5.2 | 6.7 |
| Receiving and hashing | 25% | 31% |
| Sending, and reading bids | 18% | 29% |
| Handshakes | 7% | 0% |
| Computing: the auction | 7% | 12% |
| Computing: the cache's thread | 7% | 9% |
| Computing: compiler and collector | 7% | 5% |
| Writing and reading the disk | 9% | 7% |
| Other | 8% | 4% |
| Idle | 12% | 3% |
| Waiting for the disk, or taken by the host | 0% | 0% |
| Threads in the cores' queues, on average | 5.8 | 5.5 |
| Why the last were last | Waiting for a core: handshakes waited four times as long as they ran | Waiting for a core: writers waited 1.7 times as long as they ran. Only 3 ms of the longest were the crowd's |

**The edge took 115 core-seconds where the limit is 33,** which is 3.5 times. The limit is the profile's samples in what no design can leave out. For each Gbps fetched, SHA-256 takes 0.089 cores, AES-GCM 0.021 and the kernel's copy 0.013. For each Gbps sent, AES-GCM takes 0.023 and the copy 0.020. A join's limit is three round trips of 30 ms and one base layer, and a regrant's is one clearing.

**The worst seconds are the join's.** The mean picture is 31.8 to 34.0 dB in seconds 2 to 4 of the three runs, and 35.6 to 36.9 from second 12 on. A viewer who joins needs a buffer of base layers, so the site fetches more than it sends just while it also shakes hands and compiles.

## The cause of the idle cores

Before the change, 0.3 to 0.4 of the four cores idled while the site sold half of its link. A probe in the governor showed that `FetchShare` set the sales in nearly every tick, and that writes were mostly under 15 ms late. That share goes by the longer of two waits: for the fetching threads, and for the cache's one thread. That thread ran 0.36 of the time and waited for a core 0.5, behind writers, readers and the site's thread, which all have a higher priority. So it was in effect 86% busy, and every fetch passes it.

Each row is a pair of runs, side by side on 16 cores each, which changed places in turn. The same code sends a quarter less so than alone.

| Nice value of the cache's thread | Gbps before | After | `mean_db` gained | `worst5_db` gained | Regrant p99 before, ms | After |
|---|---|---|---|---|---|---|
| -10, always | 2.77 | 3.34 | 1.1 | 1.0 | 378 | 572 |
| | 5.59 | 5.72 | 0.1 | 0.4 | 46 | 78 |
| | 5.87 | 6.45 | 0.7 | 1.8 | 57 | 65 |
| | 5.86 | 6.64 | 0.7 | 1.3 | 50 | 67 |
| That, and -2 for the fetching threads | 3.69 | 4.01 | 0.3 | 0.1 | 268 | 274 |
| | 5.60 | 6.34 | 0.8 | 1.6 | 62 | 76 |
| | 5.80 | 6.40 | 0.8 | 2.3 | 52 | 71 |
| | 4.95 | 5.61 | 0.8 | -0.3 | 57 | 68 |
| **-10 while fetches wait for CPU** | 4.21 | 5.14 | 0.8 | 0.0 | 202 | 306 |
| | 5.07 | 5.55 | 0.2 | -0.8 | 49 | 82 |
| | 5.16 | 5.60 | 0.2 | 0.3 | 57 | 76 |

The hosts took much CPU in the first pair of the first two groups. In the very first, the unchanged edge stalled for 246 s in all, and the changed one did not.

**Decision.** The last group was taken, for edges of four cores or more. It changes nothing at a site that fetches little, and the fetching threads' priority added nothing clear. It gains about a tenth of the bytes, and idle time falls to 0.1 cores. **It costs regrants 20 to 30 ms at p99,** and 100 in one pair, since the cores are now full and writes wait longer. It has shown no gain in `worst5_db`. The version that is always on did, perhaps because it also acts in the join's first second; the two were not played against each other.

The rest of the rise from 4.1 Gbps to 7.3 is probably the host's: 0.6.1 also sent more on the second machine.

| Machine | Version | Gbps | `worst5_db` | Regrant p99, ms | Waited for the host, s |
|---|---|---|---|---|---|
| First | 0.6.1 | 3.52, 4.41, 3.69 | 29.55, 29.71, 29.64 | 164, 169, 152 | 68, 38, 111 |
| | Before the change | 5.40, 4.41, 4.13 | 30.94, 30.16, 29.81 | 67, 59, 70 | 6, 60, 33 |
| Second | 0.6.1 | 4.22, 4.71, 5.82 | 29.93, 29.58, 30.28 | 122, 141, 108 | 3, 1, 0 in the play |
| | **After it** | 7.29, 6.93, 7.36 | 33.14, 31.92, 32.52 | 66, 66, 60 | 0 in the play |

## What lost

These were played three at a time on 10 or 11 cores each, in three rounds, each beside the unchanged edge. **That was a mistake:** the machine was overloaded, and 11 of the 18 runs stalled, three of the six unchanged ones among them. So they show only that none of these is a large gain.

| Option | Gbps against the unchanged edge beside it |
|---|---|
| The long tick of 25 ms | +10%, +17%, -2%; it doubles the wait for a tick |
| Two writers and two fetching threads | -6%, +11%, +9% |
| Fetching threads at -5, and the cache's at -8 | -2%, +15%, +9% |
| The long tick, two writers and the cache's thread at -8 | +10%, +13%, 0% |

## What stands in the way

The cores are now 97% busy, and the profile is flat. SHA-256 is 9% of it, the kernel's send 11% and sealing records 6%; no other method of ours has 3%, and 22% lie outside our code, as in Netty's receiving and the collector. Scaling the threads that move bytes from 7.7 to 9.7 Gbps gives 4.6 cores, so an eighth of all work must go before the link is full, and more before the join is sharp. Two runs with six cores bear that out: they sent 9.24 and 9.29 Gbps for 36.6 dB, and took 4.72 and 4.95 cores. That takes several changes, none of them small: TLS records of our own in both directions, receiving into slabs, and a rehearsal of the fetches.

**Tests.** `TickPriorityTest` has the rule. No test shows that the thread gets the value.
