# Playing the peak

**Problem.** The peak had only been played with a few short shows, unrouted, behind nginx. `scenarios/peak.yaml` has a premiere, 100 two-hour shows, the front door and a real bucket.
All figures here are single runs on a shared machine. A *core* of a slowed run is what it would take at full speed: the cores in use, times the slowdown.

## 100 two-hour shows in a bucket

They are five million objects, and 650 GB even at a twentieth of their size. Only the last two rows were built.

| Option | Outcome |
|---|---|
| Upload only what some viewer reaches | Still about 400,000 objects, and sites that place base layers would ask for the rest |
| A server of our own that speaks S3 | It would not cost what a bucket does |
| Upload the [pool](large-catalogues.md) once, and link its repeats in MinIO's folder | MinIO keeps no key inside an object, so it serves a link as any other. Filling took 70 s on two cores, in every run |
| **The same, kept in the cache of shows** | 19 s on 14 cores, once. Each run starts a fresh MinIO whose bucket is a link to that |

MinIO does not list the linked segments, so such a bucket cannot test `publish` or `unpublish`.

## A showing in a scenario

A showing cannot be moved, and its tickets name it. But a run's start is chosen only once the crowds are ready. So crowds hear the start early, by 3 s and a millisecond for each ticket,
and then all schedule the same private showing and buy their tickets. A public one would have been fetched beforehand.

The checker first reported a viewer that caught up after a stall as out of order. The record now says when the showing starts, and a viewer may gain time until it is 100 ms ahead of it. The stall still counts.

A routed viewer of a real run had no known place, so it raced up to 16 sites, while a simulated one asked once. Its ticket is now sold to an address that `address_ranges` puts at its site.

## The catalogue is warm

Five sites had 1,600 viewers, half of them alone in the catalogue, at about 25 Mbps each before the byte scale.

| The catalogue | Edges, cores | MinIO, cores | `worst5_db` |
|---|---|---|---|
| Cold; the machine was full | 14 | 6 | 29.55 |
| On the sites' disks | 7 to 10 | 0.5 | 40.05 |
| Cold, simulated, where CPU is free | | | 42.88 |

A cold peak would need over 600 cores, and the edge's profile was flat. So each site holds the shows of its own viewers, as placement would have it, and the bucket supplies the premiere and the shows of those who fail over.
Warming 120 disks would take about three million links, so edges that never evict share one folder for each show.

All of the second row's gap came from two segments of the premiere, whose top levels the sites did not read ahead. The simulator had not shown that.

## Why a slowed fleet lost 10 dB, or collapsed

Of two runs of `fleet.yaml` with `--slowdown 9` on version 0.5.0, one scored 10 dB below the simulator on a machine that was 90% busy. The other sent 2% of its bytes, until a crowd ran out of files.

**The first guess was the kernel's clock,** which `faketime` cannot slow. A site read its sockets' round trips and queueing times nine times too long, and their rates nine times too low, and a link between nodes timed out after 55 ms in place of 500.
`KernelClock` now converts them. But on a half-idle machine, sites with and without it, in one run, differed by only 0.13 dB.

**The crowds were starved.** Each process had a session of its own, and Linux, with `sched_autogroup_enabled`, divides busy cores equally among sessions. Edges work in bursts, so a crowd of thousands got little more than the smallest edge,
even while cores were sometimes idle. A player whose thread is late asks for no sharp tiles. Version 0.5.0 shows it with 2,400 viewers on 12 sites, on two cores slowed seven times:

| Processes | Machine busy | The crowd ran late, ms | Base layer in view | `mean_db` | Stalled, s |
|---|---|---|---|---|---|
| A session each | 85 to 90% | 1,066 | 86% | 30.96 | 367 |
| The same, while a build took part of the cores | | 1,031 | 89% | 29.53 | 2,316 |
| **One session, and edges at `nice` 10** | 95 to 100% | 509 | 46% | 35.51 | 124 |

In the first row no edge said that it was short of CPU, and in the second the fleet sent 5% of its links' rate. In the third the edges say so, and sell less: that machine is simply too small.
An origin is starved in the same way, which fits the sites' reports of silent origins in the collapsed run, but that part was not reproduced.

A crowd now also fails a dial when its files are nearly used up, and the summary says so. Before, it could not open its own record, and the run was lost.

| Also tried, for the cost of a slowed run | Outcome |
|---|---|
| The optimising compiler in small edges | 1.97 cores an edge, against 1.54 to 1.85. It does not repay itself in 20 s |
| Huge pages and compact headers there | 1.48. Kept |
| The clock library without its lock | It blocked signals at each reading, which was 4% of an edge. Kept |
| A concurrent collector in crowds, with a third of the heap | It took a quarter of the crowd |
| The parallel collector, whose pauses a slowed viewer hardly sees | 9%. Kept, with no rehearsal |

## The cuts of the peak

| Scenario | Real cores; slowdown | Cores needed | Promises | `worst5_db` | Premiere within 100 ms |
|---|---|---|---|---|---|
| `peak-region`, of 45 s | 14; 3 | over 42 | held | 30.62 | all |
| `peak-quarter` | 14; 8 | 98 | held | 40.06 | all |
| `peak-quarter`, simulated | | | held | 40.29 | all |

The region was short of CPU once five of its 15 sites had faults. The quarter took 6 minutes and 24 GB. Its mean stayed within 0.4 dB of the simulation in every second. The largest gap was at the site whose packets to its viewers were dropped: 33.6 dB against 36.7.

## The whole peak on one machine

At commit `4a7faa29`, with `--slowdown 14`, it took 11 minutes, 80 GB, and about two thirds of 32 cores. This is one run.

| | Real | Simulated |
|---|---|---|
| `worst5_db` | 41.00 | 41.01 |
| `mean_db` | 43.90 | 43.92 |
| Viewers that failed over | 6,416 | 6,383 |
| Their p99 until base layer came, ms | 2,177 | 2,029 |
| Moves by steering | 2,326 | 1,352 |

Nobody stalled, and all 20,000 of the premiere stayed within 100 ms. Most extra moves were [in the lobby](front-door.md#the-real-peaks-extra-moves).
The run's own verdict was 365 broken deadlines, from a mistake that had just been made in the checker: it took a latecomer's first frame for a jump. On the same record, the checker from before that change and the mended one both find every promise held.

**The question that is left** is for separate machines: does the peak keep its picture, and its limits on clearings and regrants, when work takes its true time and the bytes cross a real network?

## On separate machines

**It does not, on the machines that we had.** Each run was played once, at commit `dff5a1db`, by `lumen stage play` at true speed. Each site had a virtual machine of 6 or 8 cores, which also ran an equal share of the viewers.
Routed viewers play anywhere, so every byte crossed the machines' network, which is made of tunnels that use the machines' own cores. Their hosts had other tenants.

| Scenario | Machines | Byte scale | Gbps | `worst5_db` | Simulated | Regrant p99, ms | Missed deadlines | Late resumes | Out of order |
|---|---|---|---|---|---|---|---|---|---|
| `peak-region` | 22 | 0.1 | 10 | 37.55 | 39.01 | 112 | 0 | 0 | 0 |
| `peak-region` | 22 | 0.2 | 20 | 36.40 | | about 240 | 0 | 0 | 0 |
| `peak` | 133 | 0.1 | 78 | 34.35 | 41.07 | 288 | 37 | 9 | 13 |
| `peak` | 133 | 0.03 | 25 | 38.41 | 40.81 | 150 | 194 | 1 | 0 |

Each peak has a million deadlines and 4,500 resumes. No tile was wrong, no link overbooked, and no trace lost. The picture did not sink: in the last ten seconds both means were about 43.2 dB.
No machine used more than 3.4 cores on average. In the last run the median site's longest clearing was 39 ms, and 40 sites had one of over 50.

- **The network seemed full at 0.1.** The region had suggested that it would carry that scale, but the whole fleet's regrants took over twice as long. At 0.03 a probe of 31,000 connects between the machines still took 5 ms at the median, 54 ms at p99 and 789 ms at worst.
- **One machine was starved in the last run.** Its host kept 3.5 cores from it. All 174 viewers whose first base layer came late were in its crowd, and none of the other 39,667. The other 20 misses were not traced. The front door sent its site almost nobody.
- **The late resumes** that were read took 3.02 to 3.25 s. In those that were traced, a dial to a live site took 0.8 to 2.2 s.
- **"Out of order" means over 100 ms ahead of the showing,** and no segment was out of turn. Of three viewers that were traced, one was a steady 0.1 s ahead, as if its machine's clock were off. The others showed [a fault in both players](showings.md), which is mended. The fleet was not played again.

**The last run's 2.4 dB are not explained.** The median viewer-second lost 0.3 dB and the fifth percentile 0.6, so it is the worst 2% that fell. The base layer's share of the view was 1.3%, against 0.5% simulated. The excess came while viewers joined, for seven seconds after the crash, and in the last five.
The first guess was the network's jitter. But a simulation that delayed each viewer's reads by the probe's distribution, drawn anew every 100 ms, lost only 0.12 dB. It left out what is shared by all of a site's paths, and what TCP sees.
Nor was it the 18 sites that said that they were short of CPU: they lost 3.3 dB, and the others 2.7. Crowds ran up to 734 ms late, and a late player asks for fewer tiles. So the next run should give the crowds machines of their own, on a network that costs no CPU.

## Why it lost on separate machines

**`worst5_db` is a long lever here.** The peak's mean is 44 dB and its base layer 30, so each 1% of viewer-seconds that falls to the base layer costs about 2.5 dB. One starved machine in 120, or a failover that takes a second longer, is enough for the loss that was seen.

A cut of the peak was played at true speed on one idle machine of 32 cores: 2,000 viewers on six sites for 32 s, of which one crashes and one pauses for 1 s. Each row is one run. *Noise* is `noisy_host`. A slow connect waited for three draws of the probe's times above, by a patch that was not kept.

| Trouble | Edges' JVM | `worst5_db` | Base layer in view | Regrant p99, ms |
|---|---|---|---|---|
| None, simulated | | 40.94 | 0.36% | 30 |
| None | small | 39.34 | 0.68% | 104 |
| None, and origins in place of the bucket | small | 39.15 | 0.87% | 62 |
| Slow connects, for crowds and nodes | small | 39.00 | 0.88% | 65 |
| The crowd loses a tenth of its time | small | 38.51 | 0.99% | 272 |
| The crowd loses half | small | 37.28 | 1.94% | 422 |
| Edges, two registrars and an origin lose a tenth | small | 36.93 | 1.86% | 110 |
| *With the fixes below* | | | | |
| The last again | small | 37.33 | 1.76% | 109 |
| The same | large | 37.95 | 1.46% | 95 |
| None | large | 39.18 | 0.97% | 47 |
| None, and origins in place of the bucket | large | 39.44 | 0.85% | 35 |
| One edge loses half | large | 38.44 | 1.12% | 110 |
| All lose a tenth, connects are slow, and a site is cut off from the cluster | large | 35.81 | 2.44% | 160 |

No run missed a deadline, so the peak's missed ones were not reproduced. Its starved machine remains their only known cause.

- **Stolen time at the edges costs most:** 1.2 to 2.4 dB for a tenth. Much of that came in two seconds, because viewers [left a crashed site a second late](bugs/strained-site-is-left-late.md) once it had been short of CPU. That is mended, and the blur of those seconds fell from 26 to 11% of a second. But the paused site's viewers then moved too, so the run gained only 0.4 dB.
- **The crowd** costs 0.8 dB for a tenth, and 2.1 for half. **Slow connects and the bucket** cost no more than runs differ. The single bucket was a wrong guess.
- **The rig ran the edges as small sites.** At a byte scale of 0.05 or less, a link of 10 Gbps is at most 500 Mbps, and with a small cache its edge gets no optimising compiler, no rehearsal, the serial collector and two cores. Yet it sends as many tiles as a real one. So the peak's run at 0.03 had such edges. `peak-region` now has large ones, which halves the regrants' p99.
- **An idle machine is 1.5 to 1.8 dB below the simulation** in this cut, nearly all in the two seconds after each fault. A seat lapses 0.9 to 1.2 s after a crash, by chance, and a premiere's viewers all need their next segment at one instant, so a tenth of a second weighs much. With 600 viewers, and grants after 1.04 s in both, the gap was 0.36 dB. How much of the cut's gap is that chance was not measured.

## One region, with crowds apart

**The question,** written before the run: with the crowds on machines of their own, and a byte scale that the network carries, does `peak-region` stay within 0.5 dB of its simulation at true speed? If not, does the loss follow the machines' stolen CPU, or their network?
One machine of 32 cores cannot say. The region needs over 42, and a network that holds up all of a machine's packets at once cannot be had there.

Edges of four cores turned out to be short of CPU, so **the question for a second, last loan** is whether the gap closes when they have eight.

**It does not.** The region had 24 virtual machines: one for each of its 15 sites, five for crowds, and four for the rest. Their processors may differ, and their tunnels took about a core of an edge's machine. Each row is one run, and all five took 50 core-hours. The simulation gives 39.00 dB at a byte scale of 0.05, and 38.21 at 0.02.

| An edge's cores, JVM | Byte scale | `worst5_db` | Missed deadlines | Cores stolen from an edge: median, most | Connect p99, ms | Regrant p99, ms |
|---|---|---|---|---|---|---|
| 4, small | 0.05 | 31.62 | 11 | 0.3, 1.0 | 22 | 179 |
| 4, large | 0.05 | 32.50 | 1 | 0.6, 1.7 | 76 | 201 |
| 8, large | 0.05 | 35.64 | 29 | 0.9, 4.8 | 101 | 197 |
| 8, large | 0.02 | 36.38 | 24 | 0.4, 3.7 | 51 | 132 |
| 8, large, clocks set | 0.05 | 34.31 | 87 | 0.3, 2.9 | 78 to 337 | 551 |

The last three have the [mended window](bugs/outage-narrows-the-fill-window.md). Before the last, the noisiest machine was exchanged, for one that was hardly better, and its crowds ran under the flight recorder. No tile was wrong, no link overbooked, no resume late and no trace lost. **So the whole peak was not played:** it was to follow only if the region came within 0.5 dB.

- **The hosts never gave the cores.** An edge's machine used about 2.5 cores, so the median one lost a tenth to a quarter of the time that it wanted, and the worst up to 70%. On one machine, a tenth from everybody [costs over 3 dB](#why-it-lost-on-separate-machines) with a site cut off, which is about this gap. The two are not told apart from the network here, since the tunnels wait for the same cores. The smaller byte scale halved the gap, to 1.8 dB.
- **Four cores were too few.** Edges skipped up to half of their ticks. Sites that came back from a cut were then the only cheap ones, got hundreds of guests and could not feed them, which blurred 5 to 10% of the view in the last seconds. The old peak had an excess then too. With eight cores and the mended window it is under 1%; which of the two did that was not separated.
- **The first four runs' misses were starts of the premiere,** in all examples that were read, 51 to 65 ms late with the base layer in hand. On the second loan the crowds' clocks were 30 to 48 ms ahead of the leading machine's, where an origin keeps the showing's time, and each crowd's viewers lagged by just that. With the clocks set, the median lag was 12 to 15 ms. The checker allows 50 ms, so such a run needs clocks that agree.
- **The last run's misses were late joins,** as at the peak. Hosts took up to 3.4 cores from a crowd's machine, crowds ran up to 1 s late, and a connect took up to 1.5 s. Once a sleep of 1 ms lasted 452. No collector's pause or stall explains such lateness, which a log of them showed in the run before.
- **That run also broke `order` four times,** and nothing was shown twice. Each viewer was opened at about 0.7 s of the premiere, and then first played an earlier part of that segment. By the code, it heard in the lobby to begin at 0, and was late. The checker holds it to the place at which it was opened.

**What is left** needs machines whose hosts give them their cores. These cannot say whether the product would keep its picture there.

## The busiest sites at real size

`./lumen run scenarios/machines/peak-real-size.yaml` has three full sites. It ran on one idle machine of 32 cores, three times for each commit in turn. Every promise held, and nobody stalled.

| Commit | `worst5_db` | Gbps a site | Longest clearing, ms | Longest regrant, ms | MB an edge |
|---|---|---|---|---|---|
| `dff5a1db` | 35.42, 36.44, 36.48 | 9.2 to 9.5 | 119, 53, 37 | 827, 199, 269 | 2,883 to 3,404 |
| `f8ead204` | 36.42, 36.47, 36.48 | 9.4 to 9.5 | 55, 42, 35 | 268, 341, 246 | 3,606 to 4,035 |

The very first run's crowd was short of CPU. **Regrants miss their limit of 100 ms in every run.** The second commit takes a quarter more memory, probably for [the collector's options](edge-pauses.md), which gain nothing here.

## At real size, with crowds beside their sites

**The questions,** written before the run. The region above missed its gate of 0.5 dB, but the whole peak is now wanted anyway, to show [where its time goes](where-the-time-goes.md).

1. At real size and true speed, with today's faults, does the peak keep its promises, and which machines finish each phase last? It sends about 800 Gbps and takes some 600 cores, so it needs a machine for each site. One region of 15 comes first, to try the meters.
2. Does the loss of a site follow the CPU that its host takes? Only many machines give a spread of that.
3. Does the tenth of the join rush still fail when its crowds have machines of their own, and in which step: the sale, the routing, the handshake or the first base layer?
4. Does a region drift in an hour of real films, churn and faults? That needs one machine that nothing else uses for an hour.
