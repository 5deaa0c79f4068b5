# Where the peak's time goes

**Problem.** The main job had never been played at full size, so nobody could say what to speed up. [The last attempts](peak.md#on-separate-machines) had a tenth of the bytes or less, and hosts that took up to 70% of the CPU.
The plan had been to wait until one region came within 0.5 dB of its simulation. **No region ever has.** The whole was played anyway, since its long tail cannot be seen in a part.

## The run

`scenarios/machines/peak-whole.yaml` has 40,000 viewers on 120 sites of 10 Gbps, at real size and true speed, for 35 s. Half attend a premiere, half are scattered over 100 two-hour shows, and all upload traces. At second 17 a region of 15 sites, an origin, and a member of each group of registrars and stores crash. Five more sites then pause or are cut off.

It was played by `lumen stage play` on 127 virtual machines of 8 AMD EPYC cores, with the product of commit `d8a167d13`. Each site shared its machine with its crowd. Seven machines held the origins, registrars, stores and two MinIO servers. The sites sent 3.2 TB, and 1,038 Gbps just before the crash.

Each machine read `/proc/stat`, the pressure files, and its network's and disks' counters twice a second, every thread's CPU time and wait for a core once a second, and its edge's metrics every 2 s. That cost 0.05 cores.

## The table

This is one run. Joins are spread over 12 s, so a machine has *finished* a phase when its slowest viewer has, counted from that viewer's own start. The shares are of all eight cores, from the phase's start until 90% had finished.

| | Start of nodes | Sale | Join to base layer | First sharp view | Regrant after a turn | Failover | Saving a chunk | Seconds 12 to 35 |
|---|---|---|---|---|---|---|---|---|
| Counted from | launch | joining | joining | the first frame's time | the turn | the crash | its upload | |
| **The limit** | not counted | 4 ms | 120 ms | 0 ms | 2 ms | 120 ms | 40 ms | 0.75 cores for 10 Gbps |
| **Typical request** | 10.4 s | 17 ms | 166 ms | 18 ms | 19 ms | 1,220 ms | 374 ms | 3.4 cores for 10 Gbps |
| Slowest 1% | 12.2 s | 41 ms | 557 ms | 788 ms | 262 ms | 1,802 ms | 1,488 ms | |
| Half of the machines finished | 10.4 s | 31 ms | 250 ms | 47 ms | 82 ms | 1,635 ms | 1,701 ms | |
| 90% | 10.6 s | 47 ms | 443 ms | 599 ms | 1,107 ms | 2,130 ms | 2,531 ms | |
| The last | 12.4 s | 326 ms | 1,431 ms | 2,904 ms | 4,402 ms | 2,462 ms | 9,540 ms | |
| Shares are of | all sites | origins | all sites | all sites | unharmed sites | unharmed sites | stores and registrars | unharmed sites |
| Computing | 54% | 8% | 9% | 8% | 10% | 10% | 16% | 9% |
| Sending and fetching | 16% | 3% | 10% | 12% | 19% | 20% | 7% | 19% |
| Disk | 3% | 0% | 6% | 6% | 6% | 7% | 1% | 6% |
| The crowd | | | 14% | 16% | 16% | 16% | | 15% |
| Tunnels and meters | 6% | 6% | 7% | 7% | 11% | 11% | 17% | 11% |
| Stolen by the host | 0.6% | 0.1% | 0.6% | 0.6% | 0.4% | 0.6% | 0.3% | 0.6% |
| Idle | 20% | 83% | 54% | 49% | 38% | 36% | 59% | 39% |
| Waiting for | a core: two edges start at once | the next order | round trips | the frame's time | the next tick | the player to give up on dead sites | not traced; in the tail, a dead store | the link 62%, nothing 25%, sources 11%, CPU 2% |
| Why the last were last | not traced | a slow machine | a slow machine | a slow machine, and more work | a fault: its viewers' path was full | a fault: the largest crowd that fled | a fault: its site was cut off | |

**How the limits were counted.** A show cannot end early, so the whole job's limit is in CPU: AES-GCM (0.24 cores for 10 Gbps), the kernel's send (0.22), reading the page cache (0.20) and small messages (0.09), each timed alone on a Xeon. A sale is two round trips of 2 ms between machines. A join, or a failover that knew of the crash at once, is three round trips of the typical 35 ms and one base layer. A regrant is one clearing. A chunk takes one round trip and two hops.

**The edges took 10,400 core-seconds where the limit is 2,000,** which is 5.2 times. A server that only [encrypts and sends](../docs/results/performance.md#beside-a-yardstick-and-nginx) would take 3,700. The join is within twice its limit, and nothing else is.

**How the rest was counted.**

- *Sale, join and first sharp view* are of the viewers on demand. A sharp view has 12 sharp tiles. The premiere's viewers wait in a lobby, where a full site takes up to 5.9 s to send a base layer that is not yet due; 99% of them had a sharp view 190 ms after the start, of which 100 are not scored.
- *Regrants* are of all 682,000 turns, fireworks among them. Their shares are of the premiere's first firework. At the 98 sites with no fault and under a tenth stolen, p99 was 86 ms.
- *Failover* is of the crashed sites' 2,840 viewers, until base layer came from elsewhere. Grants followed 170 ms later.
- *Computing, sending and disk* divide threads by their names, with each one's time in the kernel. The threads' clocks add up to a tenth more than the machine's counters, and were scaled to those. No site's machine waited for its disk over 0.1% of the time on average.
- *What sites waited for* is the limit that each edge named, every 2 s. "Nothing" means that its link had room and its viewers had all that they could use.

## The promises, and the picture

| Run | `worst5_db` | `mean_db` | Missed deadlines | Late resumes | Out of order | Chunks saved |
|---|---|---|---|---|---|---|
| Simulated | 36.79 | 42.55 | not judged | | | 86.5% |
| The first real run | 31.74 | 41.28 | 182 | 13 | 2 | 98.4% |
| **The second, which the table has** | 33.54 | 41.53 | 4 | 0 | 0 | 99.9% |

Each had a million deadlines. No tile was wrong, no link overbooked, no viewer granted at two sites and no saved chunk lost. **So four of the five promises held, and the third was missed four times:** by 2 to 3 ms over the checker's 50, with the base layer in hand, by premiere viewers of the site that was cut off from its registrars.

**The hosts do not explain the loss this time.** They took under 2% of the wanted CPU from 92 of the 100 unharmed sites. Each site is compared with its own simulation here.

| Sites | Count | Median loss of `worst5_db` | Of `mean_db` |
|---|---|---|---|
| Under 2% stolen | 92 | 2.1 | 0.35 |
| 2 to 10% | 6 | 2.2 | 0.4 |
| 11% | 1 | 2.6 | 1.0 |
| 20% | 1 | 5.0 | 1.4 |
| *The same 100, by the limit that they named twice or more* | | | |
| Only their link | 71 | 1.7 | 0.3 |
| Their sources | 24 | 3.4 | 1.3 |
| Their CPU | 5 | 3.0 | 0.9 |
| *The others* | | | |
| Crashed | 15 | 6.6 | 2.9 |
| Paused or cut off | 5 | 8.5 | 3.5 |

- **Viewers who fled lost most, and that is the rig's network.** A crashed site's machine took in 2.3 Gbps where its viewers had had 7, so a quarter of their view stayed at the base layer.
- **The two MinIO servers were full,** at 4 to 5 Gbps each before the crash. Sites with free disk fetch popular shows at 2% of their link, and a bucket cannot tell those fetches from a premiere's. Some sites' premiere then had no sharp tiles for a second or two, which is enough to cost a site's `worst5_db` up to 9 dB.
- **Sites that were short of sources also sent less to their own viewers,** whose shows they had on disk: 128 Gbps in all, against 171 simulated. [A bug that does this](bugs/refuge-sells-less-and-less.md) has since been fixed, but the peak was not played again.
- **Machines differ twofold with nothing stolen.** At a full link an edge took 2.2 to 4.4 cores for 10 Gbps. The slow ones share real cores with other tenants, we suppose. On the slowest, edge and crowd together wanted more than the machine had, and its rate swung between 1 and 7 Gbps.
- **Edges' threads waited for a core as long as they ran,** 3.1 s in each second, though three of eight cores were idle on average. A tick wakes them all at once.

## What the first run taught

| Guess | What the meters showed | Remedy |
|---|---|---|
| Small sites answer turns a second late | A crowd of up to 200 had one thread, and 6 Gbps filled it. Its lateness lay in the sockets, where `crowd_late` does not see it | A crowd gets a thread for each 3 Gbps. Regrants' p99 at unharmed sites fell from 652 to 86 ms |
| Warm sites fall back on fetching | Edges begin to mirror after a minute, which was 30 s before the show. They moved 87 Gbps, and wrote 14 GB/s as viewers joined | `cache.mirrored` now works in real runs |

All of its stalls were at one site of 1,735 viewers, on a slow machine. The two remedies were not tried apart.

## What crowds beside their sites leave out

Nobody is routed or steered, so the full sites keep their crowds, and the simulation scores 36.8 dB in place of 40.6. A viewer's bytes cross no real network until it fails over, and then one that is too narrow. The catalogue is a pool of 3.4 GB, mostly in the page cache.

`scenarios/peak.yaml` covers the first two, on the same machines. It had 3% of the bytes and caches of 260 MB, and every viewer was routed, steered and served across the network.

| | Real | Simulated |
|---|---|---|
| `worst5_db` | 39.16 | 40.62 |
| `mean_db` | 43.23 | 43.45 |
| The crashed sites' median loss of `worst5_db` | 2.1 | |
| Base layer after a fault, p50 and p99, ms | 1,177 and 2,344 | 1,092 and 1,987 |
| Regrants' p99, ms | 211 | 36 |
| Moves by steering | 3,840 | 1,717 |
| Missed deadlines, of a million | 4 | not judged |

The other promises held. The misses were in the premiere's first second, by up to 0.34 s. The 82 unharmed sites with under 2% stolen lost 1.1 dB at the median.

## What stands in the way of twice the limit

Work on speed stopped here.

| Phase | Typical | Twice the limit | What is in the way | What would move it |
|---|---|---|---|---|
| Steady play | 3.4 cores for 10 Gbps | 1.5 | A server that only encrypts and sends takes 1.4 by itself. An edge also takes bids, runs the auction and reads its disk: computing and disk were 15% of the machines, beside 19% for sending | The TLS library's wrapper and copy cost as much as its cipher. Records sealed in place saved 11% in a prototype, at the price of security code of our own. Nothing that we know of reaches 1.5 |
| Regrant | 19 ms | 4 ms | A bid waits for the next tick. In the tail, a tick wakes all threads at once, and they waited for a core as long as they ran | The tick was [already halved](short-tick.md), to 12.5 ms. The limit needs a clearing for each bid |
| Failover | 1,220 ms | 240 ms | The limit assumes that a crash is known at once. A silent crash is known only by silence, which a dropout of Wi-Fi also gives, and in a lost region the next sites are dead too | A player that gave up sooner would move needlessly on poor links. It is well within the promised 3 s, so it was left |
| Sale | 17 ms | 8 ms | Not traced. The origins were 83% idle, so it is waiting and not work | It is a tenth of a join, so it was left |
| Saving a chunk | 374 ms | 80 ms | Not traced. The stores' machines were 59% idle | No viewer waits for it, so it was left |
| First sharp view | 18 ms | 0 ms | Its slowest 1%, at 788 ms, were on slow machines with more work | Steering, which this run lacked |

The picture's 3.3 dB are a separate matter. A wider network between the machines would show how much of that is the rig's. The 1.7 dB at sites that named only their link are not explained.
