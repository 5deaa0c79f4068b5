# Three versions side by side

The README's rows on quality and lossy links dated from before 0.5.0, so they were retaken at commit `dff5a1db`, with [the manual's commands](../docs/results/quality.md).
**Bold** figures were newly measured. The others come from [the first version's runs](first-version.md), [one site's figures](full-site-figures.md), and the READMEs of `5d2f4a02` and `dff5a1db`.
The README of 0.5.0 itself gave figures of earlier commits. The first version had no README, and an empty cell means that those sources have no figure.

| | 0.1.0, `cde634e` | 0.5.0, `5d2f4a02` | 0.6.0, `dff5a1db` |
|---|---|---|---|
| 120 cold sites: lead over staying at home, dB | | 5.8 | **5.9** |
| The same over `dragonfly` on four times the link | | 2.0 | **2.3** |
| The same over `dragonfly`, steered, on twice the link | | 1.2 | **1.9** |
| 120 warm sites: lead over staying at home, dB | | | **5.9** |
| The same over `dragonfly` on four times the link | | | **1.9** |
| The same over `dragonfly`, steered, on twice the link | | | **0.8** |
| One site: lead over `dragonfly`, dB | | 1.7 to 2.0 | **1.7 to 2.0** |
| The link that it needs to match | | 1.6 to 1.7 x | **1.6 to 1.7 x** |
| `worst5_db` on clean paths | | **36.09** | **36.07** |
| With 1% loss | | **35.83** | **35.84** |
| On Wi-Fi with dropouts | | **34.15** | **34.19** |
| A full site of near viewers | 9.7 Gbps on 2.8 cores | | |
| A full site of distant viewers | 5.0 to 5.7 Gbps on 2.5 cores, with stalls | 9.4 to 9.5 Gbps on 1.9 to 2.1 cores | 9.6 Gbps on 1.7 cores |
| A full site on demand | | | 9.4 to 9.6 Gbps on 2.9 to 3.2 cores |
| One edge of 8,000 viewers | | | 38 Gbps on 9.1 cores |
| The fleet at real size | | 164 Gbps | see [the manual](../docs/results/performance.md#the-fleet) |

With the [collector's last options](edge-pauses.md), the three rows on 0.6.0's edges became 9.6 Gbps on 1.8 cores, 9.7 on 3.0, and 38.8 on 8.7.

Every figure of one site, with synthetic shows, real video or limited decoders, came within 0.03 dB of the earlier one.

## Cold caches cost more than they did

Every figure of many sites fell, by 0.1 to 0.3 dB for `lumen` and by up to 0.9 dB for `dragonfly`. So the larger lead on cold sites is no gain.
These scenarios start with empty caches, and warming them wins the loss back. All of these `worst5_db` were newly simulated:

| Scenario | Policy, steering, link | 0.5.0, cold | 0.6.0, cold | 0.6.0, warm |
|---|---|---|---|---|
| `hot-cluster` | `lumen`, `off`, 1 x | 36.67 | 36.40 | 36.66 |
| `hot-cluster` | `lumen`, `price`, 1 x | 39.46 | 39.32 | 39.46 |
| `fleet-twentieth`, seed 7302 | `lumen`, `price`, 1 x | 42.89 | 42.70 | 42.96 |
| `fleet-twentieth`, seed 7302 | `dragonfly`, `load`, 2 x | 41.59 | 40.67 | 42.01 |

The window that now bounds a site's fetches is the likely cause, but that was not examined. The warm figures make the fairer headline, since they compare the policies and not how each copes with a cold start.

## Every run on poor links

The two versions took turns on a virtual machine of 32 cores. The three scenarios ran side by side, on 8 cores each, beside a fault scenario on the other 8. None of the three had a stall.

| Scenario | 0.5.0 | 0.6.0 |
|---|---|---|
| `shallow-queue` | 36.13, 36.09, 35.87 | 36.03, 36.08, 36.07 |
| `loss-1` | 35.91, 35.83, 35.82 | 35.95, 35.84, 35.64 |
| `wifi` | 34.23, 34.15, 34.08 | 34.27, 34.18, 34.19 |

## Faults

To save time, three fault scenarios got only those other 8 cores for all their nodes and crowds. That was a wrong guess: every such run reported a crowd short of CPU, and both versions broke promises.
They say nothing about a machine with enough cores. Each row is one run.

| Scenario | Cores | Version | `resume_ms` p99 | `grant_ms` p99 | Missed deadlines | Late resumes |
|---|---|---|---|---|---|---|
| `site-crash` | 24 | 0.5.0 | 576 | 1,259 | 0 | 0 |
| `site-crash` | 24 | 0.6.0 | 579 | 1,078 | 0 | 0 |
| `full-site-crash` | 8 | 0.5.0 | 4,472 | 5,272 | 4,418 | 285 |
| `full-site-crash` | 8 | 0.6.0 | 6,250 | 7,192 | 3,343 | 1,195 |
| `site-pauses` | 8 | 0.5.0 | 4,337 | 4,935 | 3,480 | 0 |
| `site-pauses` | 8 | 0.6.0 | 1,310 | 3,624 | 2,980 | 0 |
| `site-cut-off` | 8 | 0.5.0 | 11,582 | 12,011 | 2,481 | 0 |
| `site-cut-off` | 8 | 0.6.0 | 15,074 | 16,143 | 2,869 | 0 |

## Figures that were not retaken

These stood in the manual, and all date from before 0.5.0.

Each row is one real run at commit `306ade3`, on an idle machine of 32 cores. No viewer stalled, and every promise held.

| Scenario | Viewers | Byte scale | `resume_ms` p99 | `grant_ms` p99 |
|---|---|---|---|---|
| `site-crash` | 2,200 | 1 | 821 | 1,083 |
| `full-site-crash` | 2,999 | 0.25 | 814 | 1,181 |
| `site-pauses` | 3,000 | 0.25 | 1,377 | 1,488 |
| `site-cut-off` | 1,800 | 0.2 | 2,285 | 2,412 |

- In `backend`, an origin, a registrar and a store crashed, paused and lost their disks, which cost no quality. In `no-majority`, the view was sharp again within 3 s of a second registrar's start. `rolling-restart` caused no stall.
- In `scenarios/fleet.yaml`, which has 40,000 viewers and faults, steering raised `worst5_db` from 34.74 to 41.80 at the sites that have neighbors.
- In `./lumen bench cheaters`, a cheater gained nothing, and cost the others at most 0.03 dB of `mean_db`.
- Of one site's lead, [prediction was worth 0.3 to 0.8 dB and the auction 0.9 to 1.6](rivals.md#the-lead-part-by-part).

With the H.264 settings of 0.5.0, the footage scored 42.81 dB where it now scores 43.58.

## 0.6.1 against 0.6.0

`lumen run scenarios/full-site.yaml`, alternately at 61c8b74d and fe41b57c, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Its host was busy at first: the last column is how long its cores waited for the host's. Every promise held.

| Version | `worst5_db` | Edge's cores | Slowest clearing, ms | Slowest regrant, ms | Median until ready to play, ms | Wait for the host, s |
|---|---|---|---|---|---|---|
| 0.6.0 | 35.39 | 2.83 | 59 | 103 | 228 | 264 |
| 0.6.1 | 35.65 | 2.65 | 27 | 109 | 250 | 156 |
| 0.6.0 | 36.22 | 2.53 | 32 | 106 | 138 | 120 |
| 0.6.1 | 36.05 | 2.52 | 21 | 85 | 201 | 51 |
| 0.6.0 | 36.16 | 2.50 | 12 | 117 | 132 | 19 |
| 0.6.1 | 36.19 | 2.58 | 16 | 94 | 173 | 13 |

Viewers were ready later in each pair. Which fix costs that is not known.

The same was repeated with 6fe38c1a, on a quiet host. Every promise held, but one clearing passed the target of 50 ms, and was not traced.

| Version | `worst5_db` | Edge's cores | Edge's MB | Slowest clearing, ms | Slowest regrant, ms | Median until ready to play, ms |
|---|---|---|---|---|---|---|
| 0.6.0 | 36.23 | 2.07 | 1,474 | 16 | 68 | 118 |
| 0.6.1 | 36.23 | 2.44 | 2,624 | 54 | 79 | 114 |
| 0.6.0 | 36.15 | 2.35 | 1,681 | 21 | 118 | 146 |
| 0.6.1 | 36.23 | 2.19 | 2,624 | 7 | 85 | 119 |
| 0.6.0 | 36.24 | 1.95 | 1,661 | 7 | 83 | 110 |
| 0.6.1 | 36.24 | 2.19 | 2,612 | 7 | 96 | 111 |

Twice more, in the same way. The checker passed every run, but each version had one regrant over the target of 100 ms, which was not traced.

| Version | `worst5_db` | Edge's cores | Edge's MB | Slowest clearing, ms | Slowest regrant, ms | Median until ready to play, ms |
|---|---|---|---|---|---|---|
| 0.6.0 | 36.23 | 2.26 | 1,590 | 20 | 133 | 114 |
| 7a763a88 | 36.25 | 2.24 | 2,618 | 10 | 75 | 112 |
| 0.6.0 | 36.20 | 2.08 | 1,909 | 10 | 75 | 115 |
| 7a763a88 | 36.24 | 2.24 | 2,619 | 5 | 97 | 109 |
| 0.6.0 | 36.22 | 2.31 | 1,565 | 8 | 89 | 118 |
| 7a763a88 | 36.25 | 2.21 | 2,627 | 12 | 113 | 111 |
| 0.6.0 | 36.23 | 2.16 | 1,647 | 44 | 80 | 114 |
| 5e575952 | 36.24 | 2.24 | 2,611 | 8 | 140 | 112 |
| 0.6.0 | 36.24 | 2.31 | 1,786 | 18 | 85 | 114 |
| 5e575952 | 36.24 | 2.16 | 2,624 | 16 | 83 | 110 |
| 0.6.0 | 36.24 | 1.99 | 1,655 | 10 | 91 | 108 |
| 5e575952 | 36.24 | 2.45 | 2,617 | 7 | 93 | 121 |

## Steering in 0.7.0

[The manual's table](../docs/results/quality.md#with-steering) was simulated again at commit `e255be7b3`, with no stall. No figure moved by more than 0.13 dB. These were the figures of 0.6.0, at `dff5a1db`.

| Policy | Steering | Link | `fleet-twentieth` | The same, warm | `region-tenth` | `hot-cluster` |
|---|---|---|---|---|---|---|
| `lumen` | `price` | 1 x | 42.58 | 42.84 | 40.80 | 39.32 |
| `lumen` | `off` | 1 x | 36.67 | 36.98 | 36.54 | 36.40 |
| `dragonfly` | `off` | 4 x | 40.30 | 40.90 | 39.75 | 39.87 |
| `dragonfly` | `load` | 1 x | 39.93 | 40.59 | 38.37 | 37.24 |
| `dragonfly` | `load` | 2 x | 40.71 | 42.01 | 40.83 | 39.60 |
