# A fair bench for researchers

**Problem.** A policy was a predictor and an allocator together, so a plug-in that predicted nothing beat `dragonfly` because it got the auction. A result was one seed, the plots
needed a browser, and `compare` took 180 to 194 s for 2,000 viewers on four cores.

## Mixing policies

`A+B` takes A's predictor and B's allocator. The rivals' planners had assumed their own predictor's bids, and would have scored any other wrongly with no error:

| Planner | Assumed | Now |
|---|---|---|
| `dragonfly`, `flare` | Windows of 100 ms on a grid; a longer one counted as 100 ms | A window is dealt over the slots that it spans |
| `flare` | A weight of 1 means "in view", which no share of a view reaches | Its classes are fractions of the bid's largest share |
| `sphere` | One window a segment | It plans each segment that the bid touches |

`worst5_db`, as the mean of five seeds that nothing was tuned on:

| Policy | One site, aligned | One site, spread | `region-tenth`, no steering | `region-tenth`, steering by price |
|---|---|---|---|---|
| `dragonfly` | 34.60 | 34.62 | 34.96 | 38.75 |
| `lumen+dragonfly` | 34.95 | 34.95 | 35.25 | 38.79 |
| `equal` | 35.07 | 35.05 | 35.29 | 39.32 |
| `dragonfly+lumen` | 35.47 | 35.83 | 36.01 | 40.29 |
| `lumen` | 36.28 | 36.52 | 36.70 | 41.15 |

The parts do not add: prediction gains 0.3 dB under the rival's allocator and 0.7 to 0.8 under the auction, which can move link to a viewer whose forecast changes. `equal` has our
planner without the trade, and is within 0.12 dB of the rival's planner on a full site, so nearly all of the auction's gain there is the trade between viewers. The rivals were tuned with their own
predictors, so `lumen+dragonfly` may be a little low.

A figure's standard deviation over seeds is about 0.2 dB, and that of a gap on the same seed 0.05 to 0.15, so `compare` reports both.

## Plots

| Option | Outcome |
|---|---|
| Keep uPlot, and write SVG beside it | Two definitions of each plot. Not built |
| JFreeChart or XChart | They measure text through AWT, so a server with no fonts would fail after the whole comparison. Not built |
| **Lets-Plot** | **Chosen.** It needs no fonts, and the page embeds the same SVG files. It adds 5 MB to the lab's jar, and the page no longer shows a value under the pointer |

The file of viewers is `compare-viewers.csv`, since `viewers.csv` would have overwritten a scenario's own in the default folder.

## Will an audience fit?

The first verdict looked only at stalls. A site past its capacity takes viewers as a last resort, so nobody need stall, and the verdict now counts those too.

## Speed

The profile looked flat, with no method over 7% of the samples. So `compare` plays less. A policy that matches the first on one link is not played on wider ones, which leaves
21 of 32 simulations and changes no table. With many cores a run may start before that is known; it is then stopped, and left out, so the files do not depend on the threads.
That gained little, and [compare-speed.md](compare-speed.md) has what did.


## Lone viewers, from disk

```sh
./lumen bench nginx --lone --servers nginx,edge --networks kernel --tls true --ways packed_pipelined,tiles_pipelined --seconds 6 --edge-seconds 22 --workers 7
```

Both serve 2,000 viewers who are scattered over the same two [pooled shows](large-catalogues.md), from the page cache. nginx answers a range of an origin's pack for each tile, since a file for each tile would be
three million files a show. Its settings are those of the rows above, and were not tuned again. One run on 14 cores of a shared machine:

| Server | Gbps | Cores for 10 Gbps |
|---|---|---|
| nginx, a request for each tile | 9.81 | 3.67 |
| nginx, with the base layer in one request | 9.73 | 2.53 |
| The edge, 15 s after its first viewer | 9.38 | 2.98 |
