# Writers that are late while cores are idle

**Problem.** A premiere's join lost 1 to 2 dB on four cores. Large edges sold less than their link while their network threads were only 80 to 85% busy. In both, the governor cuts the whole site's sales because writes are late.

A temporary probe logged, at each tick, how late each thread's oldest write was, and the kernel's `schedstat` gave each thread's time on a core and in its queue. All runs are on 32 cores that ran nothing else.

## A premiere's join

2,000 distant viewers join within 2 s, on the far network, and play for 20 s. Two runs shared the machine, with 16 cores each, of which the edge had four.

In the join the four cores are full. Handshakes take 0.9, the viewers' acknowledgements 0.9, the compiler 0.5 and the site's thread 0.3. The writers got 1.1, and **waited for a core twice as long as they ran**. Their writes were up to 190 ms late, and sales fell to 40% of the link.

| Writers' nice value | Handshake threads | Other changes | `worst5_db` of each run | Ready p99, ms |
|---|---|---|---|---|
| -5 | 4 | None | 35.39, 34.33, 34.26 | 592 to 1,035 |
| -5 | 4 | Callers never lower sales (K) | 34.93, 34.47 | 633 to 757 |
| -5 | 4 | K, and four shards | 33.98, 34.09 | 697 to 874 |
| -5 | 4 | K, and three writers | 34.11 | 827 |
| -5 | 4 | K, three writers and three shards | 34.26 | 787 |
| -5 | 4 | K, and writes up to 1.5 ms early | 34.41 | 847 |
| -5 | 4 | Long bursts when writes queue (L) | 34.70, 34.12 | 497 to 532 |
| -5 | 4 | K, L, and compilers at nice 10 | 34.60 | 321 |
| -5 | 4 | K, L, and no tiles for a late thread's viewers (H) | 34.81, 35.76 | 401 to 500 |
| -10 | 4 | K | 36.28 | 368 |
| -10 | 4 | K, L | 36.19, 34.84 | 740 to 751 |
| -10 | 4 | K, L, H | 36.35 | 400 |
| -10 | 4 | K, L, H, and compilers at nice 10 | 35.80, 36.25 | 614 to 647 |
| -5 | 2 | K, L | 36.33 | 429 |

Five of the six runs at -10 kept 35.8 dB or more, and only one of the 15 at -5 with four threads came near that. So -10 and two handshake threads were landed, in commit `b601bdeb9`. **Both were taken back,** after these runs on slower hosts, again two at a time.

| Nice value | Handshake threads | Scenario | Lost to the host, s | `worst5_db` | Ready p99, ms | Regrant p99, ms | Stalled, s |
|---|---|---|---|---|---|---|---|
| -10 | 2 | The premiere | 61 | 34.55, 34.24 | 1,529; 1,391 | 47, 50 | 0 |
| -10 | 2 | `full-site` | 61, 10, 4 | 35.18, 35.81, 35.91 | 866; 901; 389 | 51, 44, 48 | 0 |
| 0.6.1, beside those | 4 | `full-site` | The same | 35.38, 34.93, 36.11 | 466; 408; 326 | 57, 58, 56 | 0 |
| -10 | 4 | The premiere | 5 | 35.15, 35.57 | 1,405; 1,268 | 59, 47 | 0 |
| -10 | 4 | `full-site` | 35, 3, 10 | 34.08, 35.09, 35.50 | 1,029; 964; 1,062 | 58, 55, 52 | 0 |
| -10, without L | 4 | `full-site` | The same | 32.01, 34.53, 35.89 | 1,954; 1,135; 1,035 | 64, 48, 47 | **1.4**, 0, 0 |

**Decision.** The priorities stay as they were, and **the join's loss stays open.** The cores are full, so a priority only chooses who waits. On a fast host callers can afford it. On one that is a sixth slower the picture is lost anyway, and in one run the last viewers started after the 2 s that are promised. A late start is worse than a second of blur. What is left to try is to make the join cheaper: a handshake takes 0.9 ms, and the compiler half a core.

**Two wrong guesses,** both from [the short tick](short-tick.md#short-bursts-in-a-rush). The rule that lowers sales while callers wait was not the cause, since the serving threads never reached the two cores at which it acts. It stays as it was. Short bursts were not the cause either.

Cold code is not the cause. In a profile of a join, interpreted and quickly compiled code took about 0.06 cores, and a handshake's 0.9 ms was mostly native cryptography.

**The simulator does not show it,** so it has no test. With 100 viewers who each cost an edge as much as twenty, the same join scores 35.41 dB on four cores and 35.37 with no limit on CPU, and the edge uses 1.8 cores on average.

## Large machines

With 3,800 viewers on four writers, each 90% busy, the least late writer was 2 ms behind on average, the median 13 and the latest 27. Which one is latest changes all the time. The governor went by the latest, so it took 3 to 13% from every shard while most had time to spare.

| Option | Outcome |
|---|---|
| **A late shard gets less of the tick, and the governor goes by the shards' mean** | Chosen. Most tiles are bought well before they are due, so a shard can make up for a lean tick, and the others keep the link full |
| No tiles for the viewers of a thread that is 25 ms late | Lost: 33.32 dB at 9,000 viewers. It is all or nothing, and the late shard's bytes must be sold again on the site's thread |
| Any thread writes any socket | Not built. Netty closes a socket on its own thread, with no hook for a lock, so another thread could write to a descriptor that has been reused |
| Shards that tick by themselves, with only the price shared | Not built. The steps take 6 to 7 ms of a tick, but no thread idles at their ends, since it goes on writing. The site's thread takes 0.25 cores at 19,500 viewers. So it would gain a few milliseconds of each regrant, and no capacity |
| 13 writers on 14 cores, in place of 12 | No gain in two runs of 12,000 viewers |

The first version multiplied each shard's need by its easing. A unit test showed that a shard which sells nothing soon needs so much that it gets half of its usual part all the same. The easing now bounds its share of the tick. What it cannot buy still raises the price. In that test a shard that was left out for 100 ms lost nothing afterwards, and one that was left out for a second got less for up to 5 s more.

**Long bursts come sooner.** A short burst saves an answer about 6 ms, and takes more writes. So once writes queue for longer than that, the site sends long bursts for 2 s. Before, it did so only after it had cut its sales by a tenth, and then also slowed its viewers' bids.

These are single runs of 9,000 viewers on 12 cores, for 24 s. The lateness is the mean over each 4 s with all viewers there.

| Version | Latest thread, ms | Mean of the threads, ms | Time with slowed bids, % | Gbps | `worst5_db` |
|---|---|---|---|---|---|
| Before | 10 to 30 | | 0 to 100 | 41.77 | 36.20 |
| Late shards get less | | 2 to 15 | 0 to 100 | 42.26 | 35.86 |
| And long bursts come sooner | | 3 to 14 | 0 | 42.38 | 36.11 |
| The same with replayed bids, and writers at -10 | 3 to 13 | 1 to 5 | 0 | 42.43 | 36.44 |

In the last run regrants had a p99 of 42 ms and took 94 at most, and the longest clearing took 26. With a live crowd, which is itself 45 to 108 ms late at p99, the three runs had a p99 of 87, 135 and 69 ms. At a full site, early long bursts saved 2 to 4% of the CPU in three pairs of runs, and added 5 and 7 ms to the p99 in the two quieter pairs.

## The lab's shaper is the limit at 12,000

12,000 viewers at real size, on 14 cores, with `--replay-bids`. Single runs.

| Version | Shaper | Lost to the host, s | Gbps | Mean time of a `send`, µs | Cores | `worst5_db` | `mean_db` |
|---|---|---|---|---|---|---|---|
| Before | `tbf` | 6 | 48.1 | 71 to 102 | 11.6 | 33.39 | 36.34 |
| Late shards get less | `tbf` | 114 | 40.2 | 77 to 119 | 11.5 | 31.86 | 35.34 |
| The same with 13 writers, by the mean | `tbf` | 67 | 45.9 | 52 to 114 | 12.0 | 33.15 | 35.71 |
| That, and long bursts sooner | `tbf` | 6 | 44.1 | 92 to 147 | 11.8 | 32.52 | 35.43 |
| All changes, 12 writers at -10 | **Removed** | 2 | Not counted | 29 to 39 | 10.0 | 32.03 | 36.95 |
| The same with large blocks of read buffers, on a slower host | **Removed** | 3 | Not counted | 39 to 50 | 12.1 | 34.40 | 37.06 |

**With the shaper, none of this gained anything at that size.** All writers pass one queue's lock, and one core at a time drains it and runs the viewers' TCP. The last two rows are another measure, so they meet no goal. But in the first of them the edge sold 99% of its link's budget for 60 Gbps, its writers were 73% busy, and the latest was 2 to 7 ms behind on average. A network card has a queue for each core, so those rows are probably nearer to it.

That run's `worst5_db` was lost in one clearing of 343 ms, with no collection in it. Two other runs had one of about 200 ms. A tick took its read buffers from blocks of 2 MB, and each new block needs the lock on the address space, which the thread that has the cache's pages supplied holds meanwhile. That is a guess from the code. The blocks now have 256 MB, and in the one run since, the longest clearing took 38 ms.

**Disk readers had their priority by chance.** A Linux thread inherits the nice value of the one that starts it. In an on-demand failover the 16 readers of sharp tiles had -15 and the eight of the base layer had 0. All now have the writers'. With both at -10, in one pair of runs that were short of cores, the longest regrant in the site took 1,778 ms before and 125 after. A second run without the change had 72, so the gain is not proven.

## No regression at 19,500 viewers

A fifth of the size, on 14 cores, for 30 s, before the changes above. Single runs.

| Version | Crowd | Lost to the host, s | Gbps | `worst5_db` | Stalled, s | Regrant p99, ms |
|---|---|---|---|---|---|---|
| 0.6.1 | Live | 211 | 12.0 | 29.66 | 269 | 1,227 |
| That day's | Live | 91 | 14.4 | 30.21 | 0 | 815 |
| That day's | Replayed | 6 | 17.8 | 35.51 | 0 | 55 |

A live crowd of this size left its 18 cores 2 to 11% idle, and ran up to 1.1 s late. The host's noise differed too, so the rows do not say how much of the loss is the crowd's.

## Cores for 10 Gbps

`full-site` on the far network, with 0.6.1 beside it on the other 16 cores, took 2.17, 2.05 and 2.03 cores against 1.97, 1.92 and 1.90, with the writers at -10. That is 1.07 times, where the aim was 0.75, and 3.7 times the floor of 0.55 cores. No change was made for it.

| Work, in a profile of 1,000 near viewers | Share, % | What could go |
|---|---|---|
| `send`, of which a third zeroes new pages | 21 | Nothing. This kernel has no TLS, and sending without a copy is copied anyway on the way to a local receiver |
| TLS, of which over half is AES | 19 | BoringSSL's copy, 3 points, with records of our own |
| Framing and its copy | 5 | About 2 |
| Reading bids, and sleeping | 9 | About 3, with no pipeline of Netty's |
| The site's thread | 14 | Its largest part is 2.4 |
| The cache, its disk and its fetches | 13 | The show did not fit in memory |
| The compiler | 9 | It passes |
| All else | 10 | |

A pause of the collector takes 10 to 18 ms with 3,000 viewers on four cores. Over half of that scans 15 dirty cards for each viewer, and the rest copies 4.4 kB for each. So a clearing that meets one can pass 25 ms, and only sessions that point to fewer young objects would change that.

**Tests.** `ShardsTest` and `ShortTickTest`. The readers' priority and the blocks' size have none.
