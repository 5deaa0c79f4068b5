# A cheaper crowd

**The problem.** A crowd took as much CPU as the edge that it loaded, so one machine could not fill a large site. Its lateness was also scored against the product: of 99 regrants over 100 ms in six runs, the crowd had the largest part in 79, and 46 fell in the instant in which all viewers left.

The aims were a fifth less CPU with live players, and half with replayed bids. **Both were missed.**

## Method

`scenarios/full-site.yaml` for 24 s, on the kernel network with TLS, on AMD EPYC (VAES, no AVX-512). Three runs shared a machine of 32 cores, each on 10 or 11 of its own. The crowd's cores are its process's CPU from second 10 to 18. Profiles are async-profiler's, with kernel stacks.

## Where the time went

In hundredths of a core, for 10 Gbps, from one profile.

| Work | Before |
|---|---|
| The kernel's receive | 33 |
| AES-GCM | 22 |
| BoringSSL's two copies, and its allocation for each record | 22 |
| CRC-32 and CRC-32C | 23 |
| Netty's handlers and buffers, in | 18 |
| Frames and messages | 16 |
| The kernel's send of bids | 25 |
| Sealing and writing bids | 15 |
| Sleeping and polling | 17 |
| The player without its predictor | 26 |
| The predictor | 19 |
| Scoring, timers and the record | 36 |
| Collector and compiler | 14 |

The player and its predictor are a sixth of it, so no change to them could have reached the aim, and none was made. The kernel, AES and one checksum make a floor of 0.88 cores.

## What each change gains

| Change | Gain | Outcome |
|---|---|---|
| The stock TLS engine, driven through two buffers for each thread (`BulkTls`) | Netty's part falls from 18 to 5 | Kept. Every viewer still uses BoringSSL's own records |
| Adler-32 in place of CRC-32 | 15 falls to 7 | Kept |
| An XOR of words in place of CRC-32 | 48 GB/s on an array, but 27 against 15 in the crowd, on direct buffers | Lost. The small benchmark misled |
| Opening records with the JDK's AES-GCM, or Corretto's | 2.9 and 3.4 GB/s here, against BoringSSL's 5.4 | Not built. It would gain about 4%, and the keys can be had only by reflection |
| 400 live viewers a thread, not 200 | Sleeping falls from 11 to 7 | Not kept, for want of a margin to the next row |
| 700 live viewers a thread | Sleeping falls to 2, but the crowd's lateness has a p99 of 86 and 105 ms, against 14 to 30 | Lost |
| Replayed bids | The player, predictor, scoring and collector go, which is 95. The log and the tape cost about 20 | Kept, as `--replay-bids` |
| 700 replayed viewers a thread | 1.53 cores against 1.54 to 1.90, with a lateness of 16 ms at p99. With 1,000 it is 1.40 cores, and 59 ms | 600 is kept |

The code that was kept, against the same edge with its short tick. The three crowds ran at once, three times, and changed cores each time.

| Crowd | Cores | Median's gain | Times the floor | `worst5_db` | Its lateness at p99, ms |
|---|---|---|---|---|---|
| Before | 2.62, 2.53, 2.37 | | 2.9 | 36.15 to 36.20 | 15 to 27 |
| Live | 2.30, 2.12, 2.23 | 12% | 2.5 | 36.13 to 36.21 | 13 to 16 |
| Replayed | 1.41, 1.52, 1.53 | 40% | 1.7 | 36.16 to 36.19 | 8 to 9 |

A fourth run of each new crowd, beside other loads, took 2.52 cores live and 1.25 replayed. So the live crowd's gain is not much larger than the spread.

## Replayed bids

A simulation writes each viewer's bids and uploads on a tape. In the run, `TapedViewer` sends them over the viewer's own link, with the bytes and base layer that it really has, and logs every message with its tiles' digests. Afterwards `JudgedViewer` gives that log to the real player, and the usual scorer and checker see what it displays.

- **Tapes come from the simulator,** not from an earlier run, since the point is a site that no live crowd on the machine can fill.
- **The record has the bids that were sent,** not those of the later player, since the checker ties the two clocks by them.
- **It is as strict on tiles and deadlines.** `JudgedViewerTest` sends a wrong tile, which is rejected, and `NoiseAndReplayIT` starves the link, which breaks promise 3.
- **It cannot react,** so it has no failover, standby or steering. A regrant is timed from its bid, which leaves out a player's wait of up to 20 ms between two bids.

## The crowd's own lateness

`regrant_ms` keeps it, and `regrant_parts_ms` gives it apart. On idle cores it has a p99 of 14 to 30 ms, of a regrant's 47 to 56. Viewers now leave one after another, after the run's end, so that the site is full for all of its time. They are scored until they go: `worst5_db` was 36.09 to 36.18 before, and 36.08 to 36.17 after. Rates are read at the end itself, or the extra second would have raised them by 3%.

## What is left

BoringSSL's copies and the bids' way through the kernel are each a quarter of a core. Neither can go without our own TLS records, or fewer bids.
