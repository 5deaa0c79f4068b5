# Release 0.7.0 beside 0.6.1 and the first version

The release had goals for the edge's speed. **Nearly all are missed,** though regrants, memory and the cold site are better than in 0.6.1. A warm site takes a tenth more CPU. [The manual](../docs/results/performance.md) has the current figures, and this page every run.

All are `lumen run` with TLS on AMD EPYC virtual machines of 32 cores that ran nothing else. The versions took turns: 0.6.1 is commit `06140673`, and 0.7.0 has the servers of `0165f810b`. Each version has its own crowd. *Beside another* means that two runs had 16 cores each. A cell lists the runs in order.

## The goals

| Goal | 0.6.1 | 0.7.0 | |
|---|---|---|---|
| [A cold site](site-time.md) sends 9.3 Gbps | 4.2 to 5.8 | 6.9 to 7.4 | Missed |
| It scores 36.0 dB | 29.6 to 30.3 | 31.9 to 33.1 | Missed |
| Behind MinIO it is within 0.5 dB | It has no such setting | 30.0 to 30.2 | Missed |
| A regrant's p99 is under 35 ms, in the failover | 102 to 288 | 46 and 48; 430 on a noisy host | Missed |
| The same in the far premiere | 61 to 83 | 42 and 42; 945 on a noisy host | Missed |
| The same at 9,000 viewers | 72 to 96 | 43 to 68 | Missed |
| No regrant in those three takes over 100 ms | 1 run of 9 | 2 of 9 | Missed |
| No clearing in them takes over 25 ms | 5 runs of 9 | 5 of 9 | Missed |
| From memory, 0.75 times the cores for a byte | 1 | 1.11 | Missed |
| On demand, 0.75 times | 1 | 1.11 | Missed |
| Cold, 0.6 times | 1 | 0.66 | Missed |
| An origin sends 5 Gbps a core, of single tiles | Its benchmark does not say | 4.3 to 4.9 | Missed |
| The crowd takes a fifth less | 2.53 to 2.67 cores | 2.48 to 2.52 | Missed: 5% |
| And half, with replayed bids | | 1.36 to 1.41 | Missed: 48% |
| A noisy host causes no stall | It has no such fault | None | Met |
| It costs at most 1 dB | | 1.6 to 2.2 | Missed |
| An edge takes under 1 GB beside its cache, on demand | 2.4 GB in all | 1.4 GB in all | Not measured apart |
| 20,000 viewers are within 0.3 dB of 2,000 | Not played | 35.2 for 19,500, against an earlier 36.4 | Missed |
| 12,000 get 58 Gbps | Not played | 47 | Missed |

Ratios are of the medians. The crowd's cores are from second 11 to 22 of the three versions' scenario below. From memory, the short tick is [the known cost](short-tick.md) of the faster regrants.

## Three versions on a full site

The first version, `cde634e`, has no far network and cannot give an edge cores of its own. So all three played `full-site.yaml` without `site_cores`, on the kernel network. They had 16 cores. The first version had the machine to itself, and the others played beside `lone-viewers`. Nobody stalled.

| Measure | 0.1.0 | 0.6.1 | 0.7.0 |
|---|---|---|---|
| Gbps | 9.68, 9.67, 9.67 | 9.70, 9.70, 9.70 | 9.64, 9.63, 9.64 |
| `worst5_db` | 35.49, 35.63, 35.58 | 36.25, 36.25, 36.22 | 36.24, 36.23, 36.26 |
| The edge's cores | 2.48, 2.51, 2.54 | 2.39, 2.35, 2.25 | 2.48, 2.58, 2.46 |
| Its memory, MB | 2,786, 2,774, 2,782 | 2,642, 2,638, 2,634 | 1,733, 1,744, 1,739 |
| Clearing p99, ms | 14.3, 14.1, 13.5 | 4.0, 3.7, 3.5 | 2.8, 2.6, 2.9 |
| Regrant p99, ms | 52, 51, 54 | 41, 42, 41 | 25, 27, 25 |
| The longest regrant, ms | 119, 99, 121 | 88, 90, 99 | 51, 48, 45 |
| Ready p99, ms | 523, 422, 574 | 178, 154, 155 | 151, 146, 147 |
| The crowd's cores | 5.03, 5.04, 5.03 | 2.64, 2.67, 2.53 | 2.48, 2.52, 2.51 |

## The other runs

The premiere is `reference-aligned.yaml` for 26 s, on the far network and four cores. It played beside [the on-demand failover](bugs/slow-regrants.md), whose figures are of the larger site but for the picture and the regrants.

| Scenario | Version | Gbps | `worst5_db` | Cores | Regrant p99, ms | Longest | Longest clearing |
|---|---|---|---|---|---|---|---|
| `full-site`, far, alone | 0.6.1 | 9.53, 9.56, 9.57 | 36.11, 36.07, 36.12 | 1.80, 1.67, 1.62 | 54, 54, 54 | 86, 91, 98 | 19, 8, 21 |
| | 0.7.0 | 9.52, 9.37, 9.49 | 36.15, 36.05, 36.13 | 1.86, 1.84, 1.84 | 40, 41, 40 | 87, 86, 77 | 25, 14, 21 |
| `lone-viewers`, beside another | 0.6.1 | 9.70, 9.63, 9.70 | 36.74, 36.69, 36.73 | 2.98, 3.11, 2.97 | 47, 49, 48 | 110, 127, 110 | 15, 36, 14 |
| | 0.7.0 | 9.46, 9.44, 9.46 | 36.75, 36.73, 36.74 | 3.24, 3.31, 3.22 | 35, 36, 35 | 64, 72, 66 | 15, 16, 18 |
| Failover | 0.6.1 | 9.49, 9.54, 9.26 | 34.67, 35.29, 34.87 | 3.07, 3.05, 3.07 | 288, 102, 220 | 1,083, 505, 1,316 | 22, 22, 22 |
| | 0.7.0 | 7.77, 9.38, 9.37 | 31.50, 35.11, 35.35 | 3.21, 3.27, 3.07 | 430, 46, 48 | 3,082, 101, 190 | 52, 23, 19 |
| Premiere | 0.6.1 | 9.02, 9.43, 8.43 | 35.08, 36.15, 33.46 | 2.03, 1.91, 2.07 | 61, 61, 83 | 131, 97, 348 | 27, 12, 30 |
| | 0.7.0 | 3.28, 8.85, 9.08 | 29.32, 34.20, 34.81 | 2.36, 2.12, 1.98 | 945, 42, 42 | 3,622, 92, 77 | 92, 15, 17 |
| 9,000 viewers on 12 cores, alone | 0.6.1 | 43.0, 43.2, 42.9 | 36.18, 36.24, 36.01 | 10.36, 9.93, 10.16 | 72, 96, 90 | 437, 264, 298 | 28, 24, 34 |
| | 0.7.0 | 42.6, 42.6, 42.7 | 36.44, 36.49, 36.61 | 9.89, 9.93, 9.64 | 58, 68, 43 | 160, 218, 145 | 28, 35, 22 |
| 12,000 on 14 cores, replayed | 0.7.0 | 43.0 | 30.95 | 12.07 | 87 | 372 | 58 |
| `city-site` for 30 s, replayed | 0.7.0 | 18.2 | 35.22 | 11.60 | 92 | 393 | 40 |
| The cold site behind MinIO, alone | 0.7.0 | 4.36, 4.56, 4.21 | 29.98, 30.18, 30.18 | 3.69, 3.73, 3.68 | 67, 63, 73 | 149, 160, 225 | 42, 39, 56 |
| The cold site on six cores, alone | 0.7.0 | 9.24, 9.29 | 36.61, 36.60 | 4.72, 4.95 | 37, 38 | 68, 72 | 20, 30 |
| `full-site` for 24 s with a noisy edge, beside another | 0.7.0 | 7.59, 7.62, 7.65 | 34.01, 33.93, 34.55 | 2.14, 1.95, 2.08 | 169, 112, 117 | 228, 195, 229 | 104, 100, 99 |

**In the first premiere of 0.7.0, viewers stalled for 92 s in all,** and promise 3 was broken. The host took 223 s of CPU during that play, which is about a quarter of the machine. It took 76 s in the third of 0.6.1, and at most 2 s in the others. On a quiet host the premiere's join still scores 1.1 dB below 0.6.1, as the mean of two runs each. That is [the open loss](late-writers.md#a-premieres-join).

The run of 12,000 scores below [the earlier ones](late-writers.md#the-labs-shaper-is-the-limit-at-12000), which sent 40 to 48 Gbps for 31.9 to 33.4 dB. One run cannot say whether that is the code or the host. Behind MinIO the edge's cores are full at 4.4 Gbps. MinIO and the origins keep 21 of the machine's virtual cores busy, which probably slows the edge's; that was not tested with a bucket on another machine.
