# Soaks of one region

**Problem.** The longest run had been half an hour of one site, and in another, resident memory had not levelled off after 21 minutes.

Drift is a matter of time and not of machines, so the region was cut to fit six cores of one: `./lumen run scenarios/soak-region.yaml`. It has five sites, origins that serve from a folder, and tiles of a tenth of the size.
18,000 routed viewers came and went, about 600 at a time. This is one run, at commit `dff5a1db`, with the nodes' folders in memory. It predates the [last options of the edges' collector](edge-pauses.md), which no soak has tried.

Every promise held, nobody stalled, and `worst5_db` was 37.11. The table has means of ten minutes.

| From minute | 10 | 30 | 50 | 70 | 90 | 110 |
|---|---|---|---|---|---|---|
| `mean_db` | 38.07 | 38.17 | 37.80 | 38.05 | 37.92 | 37.91 |
| The edge that grew most, resident MB | 1,115 | 1,116 | 1,318 | 1,331 | 1,333 | 1,332 |
| The edge that grew least | 1,198 | 1,199 | 1,200 | 1,200 | 1,203 | 1,203 |
| An origin | 323 | 324 | 324 | 325 | 326 | 326 |
| A registrar | 189 | 190 | 191 | 191 | 191 | 192 |
| A trace store | 244 | 249 | 254 | 257 | 261 | 263 |

- **Three of the five edges grew by about 200 MB in one step,** between minutes 45 and 65, and by at most 4 MB in the last 50 minutes. The step's cause was not found.
- **Trace stores grew by about 11 MB an hour.** A histogram of one's heap at minute 45 found 19 MB alive, with a cached slot for each viewing so far. That cache stops at 65,536 viewings, which this run did not reach.

## With a film and faults

`scenarios/soak-faults.yaml` is an hour of that, and a long run's summary now shows its drift. A cut of 14 minutes was played first, once: 1,035 viewers of a film of 2048 x 1024, and each of its eight faults once. It shared 22 cores with a load of 50 to 90, so its picture and timing say little.

| Until minute | 3 | 6 | 8 | 11 | 14 |
|---|---|---|---|---|---|
| `mean_db` | 44.86 | 45.94 | 47.12 | 47.59 | 47.84 |
| The edge without faults, resident MB | 775 | 812 | 870 | 971 | 1,065 |
| An origin | 370 | 391 | 405 | 425 | 435 |
| A registrar | 173 | 177 | 181 | 181 | 182 |
| A trace store | 208 | 215 | 221 | 229 | 237 |

Three other edges levelled off at 1,250 to 1,310 MB. That one, the origins and the stores were still growing, so the run is too short to rule out a leak. Seven deadlines were missed. The five that were read were starts, up to 0.9 s late, between seconds 85 and 87 and before any fault. They were not traced.

## The hour, on separate machines

**Question.** Does picture or memory drift in an hour of a 4K film, churn and faults? The cut above could not say, since it shared its cores. The hour needs about 30 cores to itself and 10 GB for its record, so it gets eight machines: one for each site with its crowd, and three for the other nodes.

**Answer.** The picture does not drift, and edges' memory hardly. Origins and stores still creep. **60 viewers started late,** all while their own machine's host took half of its CPU or more.

This is one run of commit `543747f15`, by `lumen stage play`. The film was 8 s of four spheres side by side, at 3840 x 1920: the [choir, parade, orchestra and fireworks](untiled-rival.md). Each of the four shows repeated it. 13,500 viewers came and went, about 460 at a time, and were sent 1.4 TB. The sites' machines had four AMD EPYC cores. Memory was read from outside every 15 s, and the table has nodes that were never restarted.

| Until minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| `mean_db` | 48.02 | 47.09 | 47.87 | 48.17 | 48.29 | 48.20 |
| Wanted CPU that the sites' hosts took, % | 22 | 25 | 15 | 12 | 15 | 19 |
| Late starts | 35 | 23 | 2 | 0 | 0 | 0 |
| The edge that grew most, resident MB | 1,195 | 1,208 | 1,209 | 1,233 | 1,239 | 1,242 |
| The edge that grew least | 1,299 | 1,305 | 1,307 | 1,310 | 1,315 | 1,313 |
| An origin | 391 | 404 | 412 | 421 | 428 | 436 |
| A registrar | 188 | 190 | 190 | 197 | 197 | 198 |
| A trace store | 236 | 239 | 247 | 249 | 254 | 257 |

- `worst5_db` was 40.73. The first ten minutes are flattered by the two in which the region filled, and the second ten had the most stolen CPU.
- **The third promise was broken 60 times in 1,601,247 deadlines.** Each was a viewer's first segment, late by up to 3.1 s, and together they are all 53 s of stall. In the 15 s around each, the machine of that viewer's crowd lost 49 to 80% of the CPU that it wanted. The sites' machines were that short for 9% of the run. 57 were on one machine. So the hosts are the likely cause, but an edge shared each machine, and no run on quiet hosts has confirmed it.
- The other promises held. 775 viewers failed over, and the slowest had its base layer after 2.9 s. 163 times a viewer left a site that had no planned fault.
- **An origin grew by 8 MB in each ten minutes, to the end.** Its heap was not looked at, so a leak is not ruled out. The origin that was restarted reached the same size within 20 minutes, which speaks for a heap that settles.
- Stores grew by about 20 MB in 50 minutes, twice as fast as in the run above. Their cache of viewings was still filling.
- No edge or origin had more threads or open files at the end than at minute 10.
