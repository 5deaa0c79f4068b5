# One site's figures, run by run

This is the manual's page of version 0.3.0, with every run and its goals. All viewers' sockets were near.

## Method

Unless a section says otherwise, commit `07b547a` ran on an idle virtual machine (AMD EPYC, 32 virtual
cores, Linux, Temurin 25), with the edge, the crowd and the other nodes side by side, and TLS on. A site's
link is a veth pair shaped by `tc tbf`, with Reno. CPU is user and system time, which on a veth pair includes
much of the receiver's TCP work. A run's figures cover all of it, the join included. The edge has
[rehearsed](../docs/reference/edge.md) before the first viewer comes. The whole run takes about 9 cores
for each 10 Gbps, averaged over its set-up too; with fewer to spare, a mass join is late.

```sh
./lumen run SCENARIO.yaml --out /tmp/site     # the figures are in its summary, report.json and links.json
```

## A full site

`scenarios/reference-spread.yaml` with `duration_s: 30`: 2,000 viewers join within 2 s at a round trip of
20 ms, on a 10 Gbps link, at real tile sizes, with a cold cache. These are all three runs of commit `ca657c5` and of the released
version, in turn, on an idle machine. Each version made its own fireworks. None had a stall or a broken promise.

| Measure | Goal | Now | | `2403b92` |
|---|---|---|---|---|
| On the wire, Gbps | at least 9 | 9.51, 9.55, 9.56 | met | 9.71, 9.71, 9.71 |
| `worst5_db` | | 36.57, 36.55, 36.62 | | 36.56, 36.59, 36.60 |
| Edge CPU, cores | 2.4 | 2.57, 2.53, 2.48 | **missed** | 2.59, 2.37, 2.37 |
| Peak memory, MB; the cache is not yet full | | 1,691, 1,721, 1,683 | | 1,716, 1,717, 1,751 |
| `clearing_ms` p99 | 10 | 12.9, 11.8, 11.3 | **missed** | 9.9, 8.4, 7.5 |
| `clearing_ms` max | under 50 | 18.0, 22.7, 18.0 | met | 16.4, 13.1, 26.4 |
| `regrant_ms` p99 | 50 | 43, 44, 41 | met | 56, 50, 51 |
| `regrant_ms` max | under 100 | 71, 90, 76 | met | 92, 90, 89 |
| Ready to play, p99, ms | 1,000 | 156, 144, 149 | met | 184, 213, 200 |

The sections on a failover, churn and nginx were measured before the edge [paced its writes](../docs/design/paths.md), and have not been retaken.

With `duration_s: 8`, `show_seconds: 30` and `rtt_ms: [40, 40]`, one run of commit `306ade3` was ready to play in 216 ms (p99) and 233 at most.

Protocol overhead (messages, WebSocket and TLS over the tiles' bytes) was 1.3% in a 40 s run of release 0.2.0, whose wire format
is the same, against a goal of 3%. It is `lumen_edge_media_bytes_total` against the bytes sent, plus the 0.2% that `links.json` shows for framing.

## A failover

`scenarios/faults/site-crash.yaml` with `site_viewers: [600, 1800]` puts 2,400 viewers on one site, in a firework. Again these are all three runs of
each version, and none had a stall, a broken promise or a dropped packet.

| Measure | Goal | Now | | `v0.1.0` |
|---|---|---|---|---|
| `clearing_ms` p99 | 10 | 8.5, 9.2, 8.6 | met | 17.0, 12.1, 13.6 |
| `clearing_ms` max | under 50 | 14.0, 18.8, 14.4 | met | 42.8, 20.4, 21.6 |
| Edge CPU, cores | | 2.26, 2.24, 2.33 | | 2.73, 2.58, 2.45 |
| `resume_ms` p99 | 1,000 | 823, 817, 830 | met | 1,058, 944, 981 |
| `grant_ms` p99 | 1,500 | 1,219, 1,265, 1,087 | met | 1,300, 1,315, 1,228 |
| `worst5_db` | | 35.73, 35.67, 35.84 | | 35.37, 35.38, 35.39 |

## Half an hour of churn

In `scenarios/soak.yaml`, 28,000 viewers come and go at real size, up to 2,000 at once, while a cache of 2,048 MB evicts. This is one run of commit `f193f6a`, on 14
cores of a machine at a load of 6 to 19. Every promise held, and no packet was dropped.

| Measure | Goal | Result |
|---|---|---|
| Resident memory, every 30 s from the second minute | flat, and under 3,072 MB | 2,833 to 2,870 MB; 2,847 at 7 minutes and 2,850 at 29 |
| On the wire; edge CPU | | 9.70 Gbps; 1.96 cores |
| `clearing_ms` p99 / max | 10 / 50 | 8.4 / 18.6 |
| `regrant_ms` p99 / max | | 43 / 299 |
| `mean_db` / `worst5_db` | | 37.49 / 36.44 |

## Beside nginx

```sh
./lumen bench nginx --seconds 6 --workers 6 --edge-seconds 40
```

nginx 1.22 serves the same synthetic tiles from the page cache to 2,000 keep-alive connections, on the
same shaped link. Each second a viewer asks for the base layer and the sharp tiles that best fill its
share of the link, and checks the SHA-256 of every answer. None was wrong. nginx is tuned for the job:
`sendfile`, an open-file cache, no log, AES-128-GCM. The edge's rows are 40 s of `reference-spread.yaml`, the join included. Each
figure is one run of commit `c4cabe7`, on 14 cores of a machine whose load fell from 30 to 12 meanwhile. The edge ran last, which favors it.

| Cores for 10 Gbps on the wire | Plain | TLS | Requests a second | The edge takes, plain and TLS |
|---|---|---|---|---|
| nginx, one request a tile | 5.07 * | 5.32 | 177,000-181,000 | 26%, 33% |
| nginx, one request a tile, pipelined | 2.83 | 4.15 ** | 171,000-177,000 | 46%, 43% |
| nginx, base layer in one file | 1.59 | 2.84 | 35,000 | 82%, 62% |
| nginx, base layer in one file, pipelined | 0.67 | 2.57 | 35,000 | 194%, 69% |
| **The edge** | **1.30** | **1.77** | | |

\* The link's counter gave 10.26 Gbps, more than it carries, so the true figure may be 6% higher.
\*\* Its viewers skipped 416 of their 12,000 seconds, and it filled 9.4 Gbps.

The goal is half of nginx with one request a tile, and at most 2.0 and 2.4 cores. It is met, pipelined or not. Only
a packed, pipelined base layer without TLS is cheaper than the edge: `sendfile` then copies nothing.

## Joining

```sh
./lumen bench joins                                           # needs nginx, and root
./lumen run scenarios/faults/cold-join.yaml --out out/join
```

The benchmark gives nginx and an edge the same core, certificate and client. Every TLS handshake is a full one. nginx then
answers one request; the edge upgrades to a WebSocket, checks a ticket and welcomes a viewer whose buffer is full.
Three runs of `cab1b55`, on four cores of their own in a machine at a load of 50 to 100:

| A second, for each core | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| nginx's handshakes | 2,451 | 2,451 | 2,262 |
| An edge's welcomes, after 22,000 | 1,271 | 1,502 | 1,516 |
| Its first 2,000, as soon as it is ready | 166 | 168 | 210 |

So a warm edge does 0.52 to 0.67 of nginx's rate. One that has just become ready is still compiling: it needs
about 20 s more on two cores to finish its [rehearsals](../docs/reference/edge.md).

In `cold-join`, 2,000 viewers join within 2 s, at an edge that has two cores and an empty cache, and started about 25 s before.
Three runs of `ca657c5` on an idle machine:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Ready to play, p99, ms | 1,594 | 1,164 | 1,606 |
| Missed deadlines | 0 | 0 | 0 |
| `worst5_db` | 29.93 | 30.02 | 29.98 |

That **misses** the goal of 1 s. It **breaks promise 3 if the two cores are slow**, as on a busy machine; [the journal](cheap-joins.md) has those runs.

## On demand

In `scenarios/catalogue-real-size.yaml`, 2,000 viewers start anywhere in a catalogue of three times the cache, whose first show is the most popular.
This is one cold run of commit `6f65bc8`, on 16 cores of the idle machine, beside another run on the other 16. It had no stall and broke no promise.

| Measure | Goal | Result |
|---|---|---|
| `worst5_db` | | 36.27 |
| Sent, Gbps | | 9.28 |
| From origins (`fetched_bytes` in `links.json`), Gbps | | 0.65 |
| Edge CPU, cores | 2.5 | 3.00: **missed** |
| `clearing_ms` p99 | 10 | 18.8: **missed** |

When viewers share no segment, the auction takes more of the site's thread, with or without fetches. A catalogue of ten times the cache
(`catalogue-tenfold.yaml`) has only been simulated. There the site [fetches 74% more](cache-machine.md#fetching-less) than the least that any cache could, against a goal of 20%.
`lumen_cache_misses_total` shows a cache that is too small, and more `cache_memory_mb` eases it.

## Far origins and slow disks

The scenarios are in `scenarios/ordinary/`, at real tile sizes. The goal is `worst5_db` within 0.5 dB of a near origin or a good disk. No run stalled or broke a promise.

With origins 150 ms away the goal is met. These are all the runs of commit `6f65bc8` on the idle machine, two at a time on 16 cores each.

| A cold full site | `worst5_db` | With near origins | Ready to play, p99, ms |
|---|---|---|---|
| `far-origin-showing` | 36.52, 36.59, 36.54 | 36.45 | 738, 740, 725 |
| `far-origin-on-demand` | 36.23, 36.23, 36.26 | 36.27 | 765, 741, 747 |

The disk scenarios ran on 16 cores of a busy machine, and have no good disk to compare with. The first two are within 0.3 dB of the cold run with near origins above, which has the same audience.

| A warmed disk | `worst5_db` | |
|---|---|---|
| `slow-disk`: 20 IOPS | 36.19, 36.13 | |
| `hung-disk` | 35.98 | |
| `failover-onto-slow-disk` | 32.60 | `resume_ms` p99 was 551. Much was lost while viewers joined, before any fault, and the crowd was short of CPU |

## Version 0.4.0 beside the earlier ones

These runs were made in three alternate rounds, with both networks at once on 16 cores each. The runner and the crowd were of commit `c8d20187` throughout,
and the earlier builds ran by `--upgrade-from`, with a registrar's restart in the last second to satisfy that option.

| Build | Network | Run | Gbps | `worst5_db` | Cores | Clearing p50 | Clearing p99 | Regrant max | Ready p99 | Stalled, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `c8d20187` | far | 1 | 9.25 | 35.05 | 2.04 | 3.2 | 15.5 | 176 | 716 | 0 |
| | | 2 | 9.34 | 35.67 | 1.99 | 3.2 | 13.7 | 155 | 529 | 0 |
| | | 3 | 9.22 | 34.64 | 2.01 | 2.9 | 20.1 | 163 | 945 | 0 |
| | kernel | 1 | 9.64 | 36.19 | 2.31 | 2.2 | 7.9 | 103 | 260 | 0 |
| | | 2 | 9.61 | 36.08 | 2.25 | 2.0 | 7.4 | 69 | 373 | 0 |
| | | 3 | 9.63 | 36.18 | 2.36 | 2.0 | 7.4 | 63 | 370 | 0 |
| `ab5daba` | far | 1 | 5.06 | 28.18 | 2.78 | 9.0 | 63.0 | 2,061 | 3,398 | 449 |
| | | 2 | 6.13 | 29.43 | 2.78 | 9.8 | 56.8 | 1,599 | 3,034 | 152 |
| | | 3 | 6.46 | 29.25 | 2.81 | 9.3 | 49.9 | 1,679 | 2,766 | 220 |
| | kernel | 1 | 9.04 | 35.69 | 2.57 | 6.1 | 22.7 | 108 | 468 | 0 |
| | | 2 | 9.24 | 35.88 | 2.41 | 6.0 | 17.7 | 90 | 286 | 0 |
| | | 3 | 9.12 | 35.85 | 2.40 | 6.2 | 19.1 | 87 | 306 | 0 |
| `2403b92` | far | 1 | 4.68 | 20.43 | 2.77 | 14.7 | 88.6 | 6,721 | 2,181 | 4,320 |
| | | 2 | 5.90 | 20.00 | 2.34 | 11.8 | 72.7 | 15,434 | 1,876 | 9,503 |
| | | 3 | 5.58 | 20.00 | 2.28 | 8.8 | 60.9 | 11,215 | 1,313 | 8,258 |
| | kernel | 1 | 9.27 | 32.90 | 2.75 | 4.6 | 21.6 | 315 | 1,109 | 0 |
| | | 2 | 9.54 | 35.92 | 2.41 | 3.6 | 16.9 | 188 | 1,234 | 0 |
| | | 3 | 9.56 | 36.06 | 2.45 | 3.8 | 15.5 | 175 | 1,212 | 0 |
| `cde634e` | far | 1 | 5.65 | 20.74 | 2.50 | 12.1 | 80.9 | 5,520 | 3,238 | 4,018 |
| | | 2 | 5.18 | 20.04 | 2.50 | 12.7 | 76.8 | 9,555 | 2,430 | 5,512 |
| | | 3 | 4.97 | 21.07 | 2.51 | 18.7 | 87.0 | 6,970 | 3,415 | 3,826 |
| | kernel | 2 | 8.66 | 30.27 | 2.68 | 4.9 | 25.6 | 597 | 1,280 | 0 |
| | | 3 | 9.22 | 29.94 | 3.13 | 5.1 | 28.8 | 1,552 | 1,504 | 0.2 |

The first kernel run of `cde634e` failed: a viewer in the crowd threw a `NoSuchElementException`, whose [cause was found later](bugs/player-throws-against-old-sites.md).
Every far run of an earlier build broke a promise. On the far network the lab itself falls behind when packets are many and small, so those builds' figures may be worse than a real network would give.

The goal of 90% of the link is met. That of `worst5_db` within 0.3 dB of the simulator's 36.25 is met near and **missed** far, by 0.6 to 1.6 dB. It was met on the seed used for tuning, where viewers join over 8 s and not 2.
The simulator gives 36.25 with `--packets` too, so slow start does not explain it. The benchmark's run of the same scenario, with no second site beside it, gave 36.06.
The likely cause, not confirmed, is a lack of CPU during the join.

### The far network, alone on the machine

These three runs of commit `da631a7b` had an idle machine of 32 cores to themselves. None stalled, broke a promise or dropped a packet.
The last row has the medians that they replace.

| Run | Gbps | `worst5_db` | Cores | Peak MB | Clearing p50 | Clearing p99 | Clearing max | Regrant p99 | Regrant max | In the site, p99 | Ready p99 | `peak_share` |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 9.28 | 35.65 | 2.05 | 1,278 | 2.9 | 14.4 | 26.5 | 61 | 169 | 45 | 567 | 1.028 |
| 2 | 9.51 | 36.09 | 1.82 | 1,287 | 2.7 | 12.3 | 28.3 | 56 | 157 | 34 | 421 | 1.012 |
| 3 | 9.17 | 34.80 | 2.14 | 1,293 | 3.5 | 17.2 | 51.2 | 59 | 165 | 38 | 706 | 1.030 |
| `c8d20187`, on 16 cores | 9.25 | 35.05 | 2.01 | 1,274 | 3.2 | 15.5 | | 60 | 163 | 37 | 716 | 1.02 |

The goal of 90% of the link is met in each. That of 0.3 dB is met in one and **missed** in two, by a gap of 0.60 and 1.45 dB to the simulator, which was not run again.
So a second site on the machine was not the whole cause.

## The manual's runs, at 820eaa15

These are all the runs of that commit, in three rounds on an idle machine of 32 cores. None stalled, broke a promise or dropped a packet. In the first round the machine waited 8 s in all for its host's cores, and in the others 1 and 2 s.

| Scenario | Network | Gbps | `worst5_db` | Cores | Peak MB | Clearing p50 | Clearing p99 | Regrant max | In the site, max | Ready p99 |
|---|---|---|---|---|---|---|---|---|---|---|
| `full-site` | far | 9.45 | 35.51 | 2.11 | 1,437 | 2.7 | 14.1 | 94 | 96 | 821 |
| | | 9.51 | 36.19 | 1.85 | 1,465 | 2.4 | 12.2 | 90 | 70 | 574 |
| | | 9.44 | 35.90 | 1.92 | 1,452 | 2.5 | 13.6 | 96 | 68 | 469 |
| | kernel | 9.70 | 36.19 | 2.17 | 1,435 | 2.0 | 5.3 | 69 | 50 | 268 |
| | | 9.70 | 36.25 | 2.01 | 1,416 | 1.7 | 4.8 | 61 | 43 | 260 |
| | | 9.69 | 36.25 | 1.99 | 1,477 | 1.7 | 4.0 | 77 | 42 | 238 |
| `two-cores` | kernel | 9.08 | 36.02 | 1.74 | 1,370 | 1.9 | 8.9 | 113 | 109 | 178 |
| | | 9.28 | 36.23 | 1.71 | 1,356 | 1.7 | 8.8 | 106 | 90 | 182 |
| | | 9.25 | 36.10 | 1.72 | 1,377 | 1.7 | 7.4 | 115 | 89 | 190 |
| `three-viewers` | kernel | 0.14 | 44.53 | 0.45 | 541 | 0.1 | 1.1 | 29 | 24 | 344 |

Far `worst5_db` is within 0.3 dB of the simulator in one run, and **misses** by gaps of 0.34 and 0.73 dB in two. [Three runs just before](far-herding.md#what-changed), on another host and without the
[rules for narrow buckets](narrow-bucket.md), had all met it. Which of the two differences matters was not tested.

With BBR on every path, as when all are lossy, one run of a full site took 0.85 cores more.

## Distant viewers, at commit `a2b99dc8`

Three alternate runs of each version on 32 idle cores. The host took some CPU from the first pair.

| Version | `worst5_db` | Gbps | Cores | Longest regrant, ms | The same in the site |
|---|---|---|---|---|---|
| 0.5.0 | 33.81, 36.15, 35.61 | 9.17, 9.54, 9.49 | 2.12, 1.90, 1.89 | 431, 96, 91 | 401, 89, 201 |
| New | 36.05, 36.11, 36.01 | 9.59, 9.61, 9.61 | 1.80, 1.69, 1.72 | 98, 96, 88 | 57, 56, 66 |
