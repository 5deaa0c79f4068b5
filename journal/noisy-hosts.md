# Noisy hosts

**The problem.** A run on a host that took CPU lost 7.5 dB and missed 916 deadlines, and [the peak](peak.md) lost 2.4 to 6.7 dB on separate machines. Edges and crowds shared those machines, so nobody knew which had failed.

The fault `noisy_host` freezes one process for a share of its time, in pauses of 5 to 100 ms with random gaps. The aim was no stall, and at most 1 dB lost, when an edge loses a fifth. **No edge caused a stall, but the 1 dB was missed, and the link does not allow it.**

## Which collapses

`scenarios/full-site.yaml` for 24 s on real processes, with `{at_s: 0, do: noisy_host, target: s1, share: 0.2, for_s: 24}` or the target `crowd`. The rows of six runs had other random pauses in each, sent by a script. All of these had a tick of 25 ms.

| Paused | Runs | `worst5_db` | Mean, dB | Gbps | Stalled, s |
|---|---|---|---|---|---|
| Nothing | 6 | 36.09 to 36.18 | 37.1 | 9.8 | 0 |
| The edge | 6 | 32.27 to 34.31 | 35.5 to 36.0 | 7.5 to 8.2 | 0 |
| The crowd | 5 | 35.26 to 35.73 | 36.8 to 37.0 | 9.6 to 9.8 | 0 |
| The crowd, while the real host was noisy too | 1 | 30.90 | 36.4 | 9.5 | 36.5 |
| Nothing, on 0.8 of the link | 1 | 35.09 | 36.0 | 7.7 | 0 |

With the fault itself, whose pauses follow from the seed, the edge gave 33.43 and 33.75 dB, and the crowd 35.65. None stalled.

With the short tick, and tiles that are due 30 ms early, three runs of each gave 33.54 to 34.29 dB for a paused edge, and 35.87 to 36.02 for a paused crowd. Without noise it was 36.13 to 36.21, and 35.11 on 0.8 of the link. Again none stalled.

**The edge loses picture, and the crowd makes the stalls.** A paused edge sells nothing and its link is idle, so it loses sharp tiles and nothing else. A paused crowd must do all its work in the time that is left. In the one run in which it could not, it was seconds late, and 103 deadlines were missed. The simulator's crowd needs no CPU, and loses only 0.05 dB.

That fits the peak, where the starved machine's own crowd had all 174 late starts, but it was not tried there. A real host also stops single cores, with their kernel work, which this fault does not.

## The roofline

A fifth less link costs 1.08 dB by itself, in a run and in the simulator. Lost time cannot be made up, since the link is full and promise 2 forbids selling it twice. The mean is within 0.6 dB of that floor in runs, and at it in the simulator, and a trace of the simulated site shows under 1% of its ticks' bytes unsold.

The rest of the loss in `worst5_db` comes from pauses that bunch. One run lost 37% of 1.7 s. The base layer keeps its quarter of the link, so sharp tiles fell to under half, for all viewers at once, and those seconds are the worst 5%.

## What was tried

Simulated, as the mean `worst5_db` of four seeds. Short runs have 200 viewers for 24 s, all of it noisy. Long ones have 100 for 70 s, of which the last 45 are noisy. The edge's CPU is as busy as a full site's.

| Option | Short | Long |
|---|---|---|
| No noise | 36.51 | 36.56 |
| No noise, on 0.8 of the link | 35.41 | 35.47 |
| **Noise, as the site is** | **34.50** | **35.25** |
| Pauses do not slow viewers' bids and beats | 34.56 | 35.34 |
| Base layer is read ahead by the clock, not by the time that ticks cover | 34.48 | 35.29 |
| That, and a dip in supply no longer holds the usual price | | 35.42 |
| The first two together | 34.57 | 35.39 |

On a later auction, whose short runs score 34.57:

| Tiles are due so much early | With noise | Without |
|---|---|---|
| 30 ms, as the site is | 34.57 | 36.50 |
| 150 ms | 34.71 | |
| 300 ms | 34.72 | 36.31 |
| 600 ms | 34.59 | |

- **The first guess was wrong:** that the CPU governor takes each pause for a queue of writes, and sells too little after it. With that signal off, one seed gained 0.02 dB. A memory of 5 s for lost time gained 0.07.
- **Base buffers could carry a site through a bunch,** and do in the long runs. In the first 12 s after a rush they are empty, with or without noise.

None was taken. Each gains under 0.2 dB, and would add a rule to mechanisms that also serve a site that is truly short of CPU.
