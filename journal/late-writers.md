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
| **-10** | 4 | K | 36.28 | 368 |
| **-10** | 4 | K, L | 36.19, 34.84 | 740 to 751 |
| **-10** | 4 | K, L, H | 36.35 | 400 |
| **-10** | 4 | K, L, H, and compilers at nice 10 | 35.80, 36.25 | 614 to 647 |
| -5 | **2** | K, L | 36.33 | 429 |

**Decision.** On four cores or more the writers have a nice value of -10, and an edge has half as many handshake threads as writers, but two at least. Both only change who waits: a caller loses 100 ms once, where a late writer costs every viewer its picture. The second needs no right to raise priorities.

**Two wrong guesses,** both from [the short tick](short-tick.md#short-bursts-in-a-rush). The rule that lowers sales while callers wait was not the cause, since the serving threads never reached the two cores at which it acts. It stays as it was. Short bursts were not the cause either.

Cold code is not the cause. In a profile of a join, interpreted and quickly compiled code took about 0.06 cores, and a handshake's 0.9 ms was mostly native cryptography.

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

**Tests.** `ShardsTest`, `ShortTickTest` and `TickPriorityTest`.
