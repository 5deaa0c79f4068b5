# One governor for a site's CPU

**Problem.** Version 0.5.0 lost up to 1.8 dB at a full site of distant viewers. Its [rule for handshakes](bugs/newcomers-wait-behind-sharp-tiles.md) stopped sales while callers queued, even on four cores of which two were idle.
A site whose own thread was full also said that its link was the limit, since a gap between ticks counted only above 50 ms. `Capacity`, `Workload` and `HandshakeWait` each kept their own idea of lateness.

**Choice.** `CpuGovernor` takes all the signs and gives all the answers: how much to sell, whether to admit, and what the port does. It keeps the old gains and thresholds, and reads two new things.

- **The cores that serving takes:** the CPU time of the site's thread, its shards and its writers, over 100 ms. Callers lower sales only while that leaves less than one core plus a quarter of all. On one core that is always so, as before. On two it is so above half a core, and on four above two.
- **All time that no tick covers,** however short each gap is.

`Capacity` is now only the least of four limits, and `PortRule` only the governor's answer.

**Not built.** Letting callers wait 250 ms before sales fall is simpler. But that is when a player dials elsewhere, so one-core edges would keep a queue that sets off dials.

## A full site of distant viewers

`./lumen run scenarios/full-site.yaml --network far`, in turn on 32 idle cores. The simulator gives 36.24 dB. The new version also has other changes to the cache and the crowd, so the gain is not shown to be the governor's alone.

| Version | Run | `worst5_db` | Longest regrant, ms | In the site, ms | Ready p99, ms | Cores |
|---|---|---|---|---|---|---|
| 0.5.0 | 1 | 34.30 | 375 | 369 | 490 | 2.15 |
| | 2 | 35.61 | 95 | 154 | 592 | 1.82 |
| | 3 | 35.90 | 83 | 133 | 370 | 1.84 |
| **The governor** | 1 | 36.06 | 86 | 64 | 342 | 2.02 |
| | 2 | 36.09 | 85 | 44 | 276 | 1.92 |
| | 3 | 35.99 | 84 | 70 | 286 | 1.94 |

The host took some CPU from the first round of 0.5.0. No regrant now takes 100 ms. Two goals are missed: the runs are 0.15 to 0.25 dB below the simulator, against 0.15, and two have a regrant of over 50 ms in the site.
All three send less in their first 10 s than later, so what is left seems to be the join.

## Edges with no CPU to spare

Simulated, one run each, just before and after the change.

| Scenario | `worst5_db` before | After | `mean_db` before | After | Missed deadlines, both |
|---|---|---|---|---|---|
| `region-collapse` | 29.80 | 29.80 | 35.20 | 35.25 | 0 |
| `cold-join` | 29.91 | 29.91 | 35.02 | 34.99 | 0 |
| `twice-too-many` | 20.00 | 20.00 | 25.09 | 25.09 | 5,302 |
| [A grey site](grey-site.md) | 34.84 | 34.80 | 39.19 | 39.20 | 0 |

These are real runs of a later build and of 0.5.0, in turn on 32 idle cores, two at a time. The build has many other changes.

| Scenario | Version | `worst5_db` | `mean_db` | Missed deadlines | Dials | Ready p99, ms | Regrant p99, ms | Longest clearing, ms |
|---|---|---|---|---|---|---|---|---|
| `region-collapse` | 0.5.0 | 29.70 | 33.13 | 0 | 8,764 | 1,084 | 416 | 157 |
| | New | 30.27 | 34.25 | 0 | 6,194 | 394 | 351 | 248 |
| `cold-join` | 0.5.0 | 29.92 | 35.63 | 0 | 2,000 | 1,009 | 123 | 20 |
| | | 29.95 | 36.02 | 0 | 2,000 | 701 | 76 | 12 |
| | New | 30.04 | 36.21 | 0 | 2,000 | 600 | 85 | 50 |
| | | 30.01 | 35.98 | 0 | 2,000 | 588 | 127 | 35 |
| `twice-too-many` | 0.5.0 | 20.00 | 27.62 | 6,207 | 49,856 | 29,849 | 1,606 | 39 |
| | New | 20.00 | 28.94 | 4,805 | 63,088 | 25,475 | 2,897 | 78 |

Quality, deadlines and starts are as good or better. The longest clearings are worse in all three, and so are dials and regrants in `twice-too-many`.

## A start was remembered as a shortage

On four cores, one of eight runs of two small sites steered nobody for 7 s, since the quiet site said that it was short of CPU. Its own start had taken the figure that steering believes down to between 0.76 and 0.88, and that figure rises slowly so that viewers are not fetched back. In three traced runs it passed 0.9 only 5 to 9 s after the start.

| Rule | Result |
|---|---|
| Steering believes any recovery of a site that has had no viewer | A viewer of random schedule 142 stalled for 0.8 s, which was not traced |
| The same, once the figure is back at 0.95 | It worked, as a special case outside the governor |
| Steering believes a recovery that a site makes with all its viewers | Two of four seeds of a small `region-collapse` failed: a resume after 3.02 s, and 636 dials against a limit of 615. The likely cause is that a site also recovers by slowing its viewers' bids |
| **The governor's figure falls only while the site has viewers** | Those seeds and schedule 142 pass |

The governor still measures an empty site. So one that has shed its viewers recovers only as its pauses end, and a fresh one that keeps pausing shows it at its first viewer.

With all of such a run on two cores, the quiet site may still refuse guests, and rightly. Its thread waited for a core during 3.7 of its first 5.2 s, and it lost up to 157 ms at a time when play began.
