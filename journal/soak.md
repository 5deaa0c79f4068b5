# Two hours of one region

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

`scenarios/soak-faults.yaml` is an hour of that, and a long run's summary now shows its drift. **The hour has not been played.** A cut of 14 minutes was, once: 1,035 viewers of a film of 2048 x 1024, and each of its eight faults once. It shared 22 cores with a load of 50 to 90, so its picture and timing say little.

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
