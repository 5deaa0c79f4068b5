# How strong the rivals can be made

A lead over a weak rival says nothing, so each was tuned for the headline measure, `worst5_db`. The rules are in
[docs/tasks/policies.md](../docs/tasks/policies.md). Every figure here is from the simulator, with
`./lumen bench variants POLICY --base BASE VARIANT...`. A variant names the components of the policy's record that it changes.
`lumen` and `equal` were still changing, so their rows are of that day.

## Result

200 viewers, 60 s, seed 2 (tuning used seed 1). Each cell: aligned at 1, 1.4 and 2 times the link, then spread at the same.

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| `lumen`, for scale | 35.76 37.25 38.73 35.96 37.60 38.96 | 36.76 38.28 39.73 37.13 38.65 40.11 | 37.30 38.85 40.35 37.57 39.11 40.62 |
| `equal` | 34.75 36.01 37.24 34.79 36.06 37.26 | 36.12 37.52 38.94 36.14 37.53 38.95 | 37.13 38.63 40.09 37.13 38.62 40.08 |
| `flare` | 33.64 35.07 36.17 33.69 35.10 36.20 | 34.65 36.02 37.39 34.75 36.07 37.41 | 35.82 37.41 38.85 35.96 37.51 38.89 |
| `dragonfly-long` | 33.30 34.34 35.64 33.29 34.33 35.64 | 34.03 35.21 36.56 34.03 35.21 36.56 | 35.04 36.27 37.82 35.05 36.27 37.83 |
| `dragonfly` | 34.45 35.64 36.92 34.48 35.68 36.94 | 35.32 36.48 37.87 35.32 36.49 37.87 | 36.34 37.60 39.07 36.33 37.62 39.08 |
| `dragonfly` outerDeg=8,extrapolateMs=200 | 34.34 35.51 36.71 34.36 35.59 36.73 | 35.35 36.54 37.88 35.34 36.55 37.87 | 36.54 37.99 39.29 36.54 38.01 39.31 |
| `dragonfly` outerDeg=0,extrapolateMs=200,early=true | 34.22 35.35 36.40 34.25 35.40 36.48 | 35.32 36.58 37.82 35.33 36.59 37.84 | 36.91 38.40 39.81 36.91 38.42 39.82 |
| `dragonfly` periodMs=25 | 34.55 35.75 37.04 34.57 35.79 37.06 | 35.38 36.54 37.95 35.38 36.56 37.95 | 36.37 37.67 39.10 36.37 37.66 39.11 |
| `dragonfly` fitMs=500,extrapolateMs=1000,outerDeg=0,periodMs=100 | 33.01 33.88 34.88 33.01 33.89 34.85 | 34.06 35.10 36.26 34.05 35.09 36.24 | 36.25 37.67 38.95 36.25 37.68 38.95 |

`sphere`, spread, at 1, 1.4, 2, 3 and 3.25 times the link:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 31.75 32.52 34.39 35.35 35.52 | 33.15 34.54 36.25 37.78 38.19 | 33.11 34.52 36.19 37.76 38.15 |
| optimism=0.9 | 31.66 32.55 34.45 35.43 35.60 | 33.21 34.55 36.26 37.80 38.20 | 33.09 34.51 36.19 37.76 38.15 |

- **The predictor mattered most.** The rule, a line through the last 0.5 s followed for a second, overshoots the end of every
  fast turn, and a tile fetched for the wrong place cannot be upgraded again. A line through 50 ms, followed for 100 ms, gained 1.2 dB at
  the same link. That is hardly Dragonfly's predictor any more, but it is two numbers that anyone would tune. So `dragonfly` has it,
  and `dragonfly-long` keeps the best variant without it.
- **MSE beat PSNR** as the gain, by 0.5 to 1.1 dB.
- **Wrong guess: a narrow region.** It has the best mean, but a second region 15 degrees wider (35 with the long line) has the best
  worst 5%, at a cost of 0.5 dB of mean (1.3 with the long line). A comparison of means should use the `outerDeg=0` row.
- **Wrong guess: fetching late.** Holding a segment back (`leadMs`) never helped: with one steady rate, an idle moment is lost.
  For the same reason aligned and spread playheads score alike, and one setting serves both.
- **Planning at every frame** (`periodMs=25`) gains another 0.1 dB, and was left out because it doubles the planning on a site's thread.
- Flare is held back by its one level for a whole class. Planning each segment apart, which looked more flexible, lost 0.4 dB.
- `equal` gained 0.4 dB from planning for twice its rate, perhaps because the auction's planner allows urgent tiles only
  a short burst, and a single share is too small for it.
- On real processes (`./lumen run`, loopback, 60 viewers, byte scale 0.25, spread, seed 2) `dragonfly` scored 34.49 worst 5% and 36.29 mean,
  against 34.51 and 36.33 simulated.

## Sharing the link

The planners could have run in the player, but would then have to estimate their rate and pay a round trip for each request. They run at the
site, which can only help them. Each viewer gets a private market (`Share`), so `equal` is the auction's own code
with one bidder, and cannot drift away from it.

## Every variant

50 viewers, 40 s, seed 1, spread. Each cell is at 1 and 2 times the link unless it says otherwise. Differences under about 0.1 dB are noise.

### Dragonfly

From the rule: gain=PSNR, periodMs=100, fitMs=500, extrapolateMs=1000, horizonMs=1000, leadMs=1000, innerDeg=0, outerDeg=0, waitMs=20, burstMs=0, baseAhead=1.

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 32.61 34.21 | 33.62 35.54 | 36.13 38.64 |
| gain=MSE | 33.12 34.91 | 34.11 36.26 | 36.54 39.24 |
| early=true | 32.57 34.10 | 33.65 35.47 | 36.15 38.58 |
| periodMs=50 | 32.67 34.29 | 33.70 35.60 | 36.16 38.68 |
| periodMs=200 | 32.44 33.96 | 33.45 35.33 | 36.04 38.51 |
| leadMs=400 | 32.44 33.94 | 33.56 35.31 | 35.60 37.80 |
| leadMs=700 | 32.55 34.15 | 33.57 35.46 | 36.02 38.47 |
| horizonMs=700 | 32.70 34.24 | 33.83 35.71 | 36.09 38.56 |
| horizonMs=1500 | 32.58 34.19 | 33.54 35.52 | 36.08 38.65 |
| horizonMs=2000 | 32.63 34.26 | 33.58 35.59 | 36.14 38.74 |
| innerDeg=-15 | 32.25 33.91 | 33.29 35.16 | 35.61 38.17 |
| innerDeg=-15,outerDeg=-15 | 31.81 32.80 | 32.68 34.01 | 34.12 35.56 |
| outerDeg=15 | 32.79 34.61 | 33.81 35.78 | 36.07 38.65 |
| innerDeg=-20,outerDeg=10 | 32.45 34.26 | 33.51 35.51 | 35.85 38.49 |
| fitMs=200 | 32.91 34.77 | 34.11 36.18 | 36.33 38.91 |
| extrapolateMs=300 | 32.56 33.88 | 33.68 35.42 | 36.15 38.62 |
| burstMs=200 | 32.58 34.25 | 33.61 35.59 | 36.14 38.69 |
| burstMs=1000 | 32.56 34.28 | 33.60 35.56 | 36.12 38.68 |
| waitMs=5 | 32.66 34.29 | 33.67 35.55 | 36.11 38.62 |
| waitMs=60 | 32.30 33.82 | 33.46 35.30 | 36.10 38.49 |
| baseAhead=0 | 32.54 34.11 | 33.58 35.50 | 36.12 38.64 |
| gain=MSE,horizonMs=2000 | 32.99 34.85 | 33.97 36.19 | 36.68 39.47 |
| gain=MSE,horizonMs=2000,leadMs=500 | 32.96 34.75 | 33.99 36.24 | 36.25 38.93 |
| horizonMs=2000,leadMs=500 | 32.38 33.95 | 33.44 35.27 | 35.57 37.87 |

From gain=MSE, periodMs=50, waitMs=5, burstMs=200:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 33.17 34.97 | 34.12 36.33 | 36.56 39.29 |
| outerDeg=15 | 33.36 35.40 | 34.16 36.46 | 36.14 38.79 |
| outerDeg=25 | 33.40 35.63 | 34.09 36.51 | 35.73 38.52 |
| outerDeg=35 | 33.45 35.89 | 34.00 36.61 | 35.26 38.07 |
| innerDeg=10,outerDeg=10 | 33.26 35.18 | 34.05 36.34 | 36.07 38.82 |
| innerDeg=10,outerDeg=30 | 33.20 35.55 | 33.80 36.35 | 35.02 37.90 |
| innerDeg=20,outerDeg=35 | 32.51 35.35 | 33.36 36.11 | 33.90 37.08 |
| fitMs=250 | 33.41 35.27 | 34.45 36.77 | 36.70 39.47 |
| fitMs=100 | 33.63 35.59 | 34.69 37.10 | 36.78 39.59 |
| fitMs=100,outerDeg=25 | 33.64 35.94 | 34.42 36.89 | 35.86 38.67 |
| fitMs=100,outerDeg=25,extrapolateMs=300 | 34.10 36.52 | 34.79 37.27 | 35.97 38.81 |
| fitMs=100,outerDeg=25,extrapolateMs=500 | 33.86 35.91 | 34.58 36.94 | 35.91 38.73 |
| outerDeg=25,horizonMs=500 | 33.22 35.24 | 33.90 36.16 | 34.55 36.98 |
| outerDeg=25,horizonMs=700 | 33.37 35.28 | 34.03 36.25 | 35.15 37.69 |
| outerDeg=25,horizonMs=2000 | 33.32 35.54 | 34.03 36.42 | 35.89 38.71 |
| outerDeg=25,leadMs=600 | 33.28 35.28 | 33.99 36.20 | 35.54 38.02 |
| outerDeg=25,early=true | 33.47 35.57 | 34.17 36.48 | 35.85 38.65 |
| outerDeg=25,periodMs=25 | 33.46 35.65 | 34.16 36.58 | 35.77 38.56 |
| outerDeg=25,waitMs=2 | 33.41 35.55 | 34.10 36.45 | 35.73 38.46 |
| outerDeg=25,gain=PSNR | 32.99 34.96 | 33.81 35.91 | 35.64 38.25 |

From that with fitMs=100, extrapolateMs=300, outerDeg=25:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 34.10 36.52 | 34.79 37.27 | 35.97 38.81 |
| outerDeg=0 | 34.05 36.06 | 35.12 37.49 | 36.94 39.81 |
| outerDeg=15 | 34.14 36.49 | 35.03 37.49 | 36.46 39.20 |
| outerDeg=35 | 33.85 36.37 | 34.40 36.98 | 35.41 38.26 |
| innerDeg=-10,outerDeg=30 | 33.86 36.27 | 34.42 36.97 | 35.46 38.34 |
| extrapolateMs=0 | 34.23 36.78 | 34.92 37.53 | 36.02 38.88 |
| extrapolateMs=150 | 34.22 36.75 | 34.89 37.44 | 36.00 38.86 |
| extrapolateMs=220 | 34.14 36.67 | 34.82 37.37 | 35.98 38.84 |
| extrapolateMs=400 | 33.99 36.18 | 34.68 37.10 | 35.94 38.77 |
| fitMs=50 | 34.19 36.61 | 34.87 37.36 | 35.99 38.84 |
| fitMs=50,extrapolateMs=220 | 34.29 36.76 | 34.92 37.44 | 36.01 38.86 |
| early=true | 34.00 36.47 | 34.75 37.31 | 36.04 38.92 |
| horizonMs=1300 | 33.96 36.51 | 34.71 37.31 | 36.09 38.97 |
| horizonMs=2000 | 33.95 36.45 | 34.67 37.27 | 36.13 39.04 |
| horizonMs=2000,leadMs=800 | 33.91 36.37 | 34.65 37.21 | 36.10 38.91 |
| leadMs=800 | 34.03 36.42 | 34.75 37.19 | 35.94 38.71 |
| periodMs=25 | 34.15 36.54 | 34.82 37.33 | 35.99 38.85 |
| burstMs=0 | 34.12 36.53 | 34.81 37.25 | 35.97 38.79 |
| burstMs=1000 | 34.06 36.53 | 34.76 37.26 | 35.91 38.78 |
| baseAhead=0 | 34.07 36.44 | 34.77 37.22 | 35.94 38.79 |
| baseAhead=1.1 | 34.02 36.50 | 34.77 37.25 | 35.94 38.78 |
| waitMs=10 | 34.06 36.52 | 34.77 37.27 | 35.97 38.81 |

From fitMs=50, extrapolateMs=100, outerDeg=15, burstMs=0, which became the default:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 34.58 37.03 | 35.32 37.90 | 36.56 39.29 |
| outerDeg=0 | 34.46 36.64 | 35.38 37.96 | 37.03 39.94 |
| outerDeg=5 | 34.48 36.74 | 35.41 37.97 | 36.90 39.71 |
| outerDeg=10 | 34.48 36.89 | 35.38 37.97 | 36.74 39.50 |
| outerDeg=20 | 34.51 36.99 | 35.19 37.76 | 36.32 39.10 |
| innerDeg=5,outerDeg=5 | 34.44 36.69 | 35.35 37.94 | 36.83 39.68 |
| innerDeg=5,outerDeg=20 | 34.32 36.87 | 35.02 37.62 | 36.17 38.99 |
| extrapolateMs=0 | 34.29 36.61 | 35.17 37.69 | 36.51 39.23 |
| extrapolateMs=200 | 34.46 36.90 | 35.24 37.79 | 36.54 39.26 |
| horizonMs=850 | 34.53 37.02 | 35.29 37.82 | 36.38 39.15 |
| horizonMs=1200 | 34.49 37.01 | 35.28 37.95 | 36.67 39.46 |
| horizonMs=2000 | 34.40 36.87 | 35.19 37.87 | 36.71 39.59 |
| early=true | 34.53 36.95 | 35.32 37.89 | 36.73 39.53 |
| periodMs=100 | 34.46 36.91 | 35.26 37.83 | 36.53 39.27 |
| periodMs=25 | 34.61 37.16 | 35.37 37.98 | 36.59 39.34 |
| gain=PSNR | 33.81 35.90 | 34.83 37.16 | 36.41 39.09 |
| gain=PSNR,outerDeg=0 | 33.67 35.45 | 34.72 36.90 | 36.46 39.05 |
| waitMs=2 | 34.54 36.98 | 35.32 37.84 | 36.56 39.26 |

From the default, with another rate to plan for:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 34.55 37.02 | 35.33 37.88 | 36.56 39.29 |
| optimism=0.85 | 34.58 37.07 | 35.32 37.85 | 36.46 39.18 |
| optimism=1.15 | 34.44 36.89 | 35.23 37.84 | 36.54 39.34 |
| optimism=1.3 | 34.33 36.79 | 35.13 37.79 | 36.47 39.34 |
| optimism=1.6 | 34.18 36.49 | 34.95 37.56 | 36.22 39.18 |
| optimism=1.3,early=true | 34.39 36.68 | 35.19 37.68 | 36.52 39.34 |
| optimism=1.3,horizonMs=1500 | 34.30 36.70 | 35.06 37.75 | 36.49 39.47 |
| optimism=1.3,outerDeg=8 | 34.36 36.66 | 35.24 37.86 | 36.76 39.64 |

From the default with the long line (fitMs=500, extrapolateMs=1000):

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| outerDeg=0 | 33.17 34.98 | 34.14 36.31 | 36.57 39.28 |
| outerDeg=15 | 33.38 35.43 | 34.19 36.45 | 36.16 38.78 |
| outerDeg=25 | 33.44 35.53 | 34.13 36.47 | 35.75 38.48 |
| outerDeg=30 | 33.43 35.68 | 34.05 36.51 | 35.49 38.27 |
| outerDeg=35 | 33.46 35.85 | 34.02 36.59 | 35.27 38.03 |
| outerDeg=35,early=true | 33.45 35.71 | 34.07 36.48 | 35.36 38.15 |
| outerDeg=35,innerDeg=-10 | 33.31 35.78 | 33.86 36.43 | 34.89 37.80 |
| outerDeg=35,innerDeg=5 | 33.42 35.75 | 33.99 36.53 | 35.12 37.90 |
| outerDeg=35,horizonMs=1500 | 33.41 35.86 | 33.97 36.57 | 35.39 38.31 |

From the default, on the fitting half of the recorded traces of Nasrabadi et al. (MMSys 2019), at 1 and 1.4 times the link.
The best variant there is 0.1 dB above the default in the worst 5%, and 0.4 to 0.7 dB in the mean.

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 34.73 35.93 | 35.69 36.95 | 36.22 37.47 |
| outerDeg=0 | 34.62 35.68 | 35.75 37.04 | 36.54 38.05 |
| outerDeg=8 | 34.74 35.94 | 35.79 37.08 | 36.43 37.82 |
| outerDeg=25 | 34.38 35.75 | 35.25 36.52 | 35.66 36.93 |
| outerDeg=0,early=true | 34.59 35.65 | 35.71 37.04 | 36.61 38.11 |
| early=true | 34.70 35.83 | 35.67 36.89 | 36.28 37.68 |
| horizonMs=1500 | 34.72 35.90 | 35.66 36.87 | 36.33 37.77 |
| outerDeg=0,horizonMs=2000 | 34.53 35.52 | 35.64 36.93 | 36.60 38.14 |
| extrapolateMs=200 | 34.77 35.99 | 35.74 36.98 | 36.22 37.47 |
| extrapolateMs=300,outerDeg=0 | 34.86 36.02 | 36.04 37.38 | 36.64 38.16 |
| fitMs=500,extrapolateMs=1000,outerDeg=0 | 33.78 34.95 | 35.54 36.88 | 36.29 37.71 |
| fitMs=500,extrapolateMs=1000 | 33.87 35.10 | 35.37 36.63 | 35.96 37.19 |
| fitMs=500,extrapolateMs=1000,outerDeg=35 | 33.56 34.87 | 34.51 35.90 | 34.84 36.25 |

On those traces `flare` scored 34.29 and 35.74 in the worst 5%.

### Flare

The first version planned each segment apart (`joint=false`), gave a tile already in view `rushMs` to arrive, and could send either class
first (`order`: 1 is the view first). Those three settings are gone: joint, 0 and 1 won.

From the rule: gain=PSNR, periodMs=100, fitMs=500, extrapolateMs=1000, horizonMs=1000, graceMs=0, rushMs=150, viewDeg=0, aroundDeg=10, edgeWorth=0.25, minShare=0.001, order=1, waitMs=20.

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 32.68 33.75 | 33.26 35.05 | 34.78 37.69 |
| gain=MSE | 32.66 33.66 | 33.26 35.05 | 34.75 37.70 |
| rushMs=300 | 32.28 33.69 | 33.15 35.22 | 34.12 37.12 |
| rushMs=500 | 31.66 32.41 | 32.75 33.99 | 34.56 36.96 |
| rushMs=800 | 31.04 31.26 | 31.94 32.36 | 34.67 36.00 |
| graceMs=200 | 32.69 34.61 | 33.38 35.85 | 35.13 38.20 |
| graceMs=200,rushMs=400 | 32.02 32.86 | 33.14 34.63 | 34.60 37.22 |
| leadMs=600 | 32.68 33.69 | 33.29 35.21 | 34.51 37.46 |
| horizonMs=700 | 32.71 33.77 | 33.35 35.32 | 34.62 37.62 |
| horizonMs=2000 | 32.67 33.67 | 33.21 34.91 | 34.75 37.65 |
| minShare=0.01 | 32.67 33.72 | 33.25 35.06 | 34.87 37.81 |
| minShare=0.02 | 32.73 33.79 | 33.27 35.18 | 35.00 37.94 |
| viewDeg=-10 | 32.72 33.77 | 33.28 35.14 | 35.08 37.99 |
| viewDeg=10,aroundDeg=25 | 32.58 33.56 | 33.10 34.84 | 34.10 36.95 |
| aroundDeg=25 | 32.69 33.76 | 33.20 35.06 | 34.60 37.45 |
| edgeWorth=0 | 32.76 33.92 | 33.36 35.32 | 35.33 38.26 |
| edgeWorth=1 | 32.66 33.82 | 33.25 35.10 | 34.71 37.66 |
| order=-1 | 32.68 33.86 | 33.27 35.19 | 34.72 37.71 |
| fitMs=200 | 32.79 33.68 | 33.37 35.06 | 34.85 37.78 |
| periodMs=50 | 32.70 33.71 | 33.25 35.09 | 34.72 37.67 |
| waitMs=5 | 32.69 33.80 | 33.25 35.06 | 34.71 37.67 |

From periodMs=50, waitMs=5, burstMs=200, fitMs=100, extrapolateMs=300, graceMs=200, order=-1, minShare=0.01:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 33.16 35.56 | 33.90 36.56 | 35.54 38.59 |
| edgeWorth=0 | 33.23 35.47 | 34.12 36.76 | 36.19 39.09 |
| edgeWorth=0.1 | 33.13 35.55 | 33.88 36.54 | 35.53 38.58 |
| rushMs=50 | 33.15 35.47 | 33.92 36.54 | 35.59 38.61 |
| rushMs=100 | 33.15 35.47 | 33.92 36.54 | 35.59 38.61 |
| rushMs=220 | 33.10 35.42 | 33.86 36.45 | 35.43 38.43 |
| graceMs=100 | 33.19 34.83 | 33.84 36.19 | 35.59 38.58 |
| graceMs=350 | 32.99 34.31 | 33.81 35.77 | 35.05 37.68 |
| gain=MSE | 33.19 35.54 | 33.94 36.55 | 35.57 38.58 |
| joint=true | 33.54 35.92 | 34.30 36.91 | 35.98 38.92 |
| joint=true,rushMs=300 | 33.32 35.56 | 34.10 36.59 | 35.72 38.57 |
| joint=true,rushMs=450 | 32.75 34.02 | 33.78 35.57 | 35.47 37.92 |
| joint=true,rushMs=300,graceMs=0 | 33.18 35.27 | 33.86 36.35 | 35.77 38.73 |
| joint=true,rushMs=300,graceMs=350 | 33.41 35.04 | 34.24 36.30 | 35.51 38.06 |
| joint=true,rushMs=300,edgeWorth=0 | 33.30 35.39 | 34.31 36.83 | 36.29 39.13 |
| joint=true,rushMs=300,gain=MSE | 33.36 35.50 | 34.12 36.59 | 35.72 38.58 |
| joint=true,rushMs=300,horizonMs=600 | 32.82 34.92 | 33.72 36.16 | 34.64 37.67 |
| horizonMs=600 | 32.98 35.46 | 33.95 36.64 | 34.90 38.16 |
| minShare=0.025 | 33.20 35.44 | 33.98 36.48 | 35.64 38.57 |

From that with joint=true, fitMs=50, extrapolateMs=100, burstMs=0:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 33.68 35.85 | 34.48 36.93 | 36.10 38.94 |
| edgeWorth=0 | 33.63 35.96 | 34.70 37.27 | 36.67 39.46 |
| edgeWorth=0.05 | 33.66 35.89 | 34.47 36.93 | 36.10 38.94 |
| edgeWorth=0.1 | 33.70 35.80 | 34.50 36.89 | 36.11 38.94 |
| rushMs=0 | 33.71 35.82 | 34.49 36.93 | 36.12 38.96 |
| rushMs=200 | 33.66 35.85 | 34.45 36.88 | 36.03 38.87 |
| graceMs=100 | 33.67 35.74 | 34.43 36.88 | 36.17 39.07 |
| graceMs=150 | 33.65 35.82 | 34.38 36.88 | 36.17 39.08 |
| graceMs=250 | 33.62 35.70 | 34.38 36.74 | 36.00 38.78 |
| gain=MSE | 33.70 36.04 | 34.48 37.02 | 36.10 38.95 |
| order=1 | 33.66 36.07 | 34.56 37.23 | 36.31 39.23 |
| order=0 | 33.66 36.01 | 34.46 37.01 | 36.12 38.96 |
| horizonMs=800 | 33.52 35.90 | 34.41 36.95 | 35.70 38.60 |
| horizonMs=1300 | 33.53 35.68 | 34.33 36.76 | 36.28 39.13 |
| horizonMs=2000 | 33.59 35.78 | 34.33 36.82 | 36.24 39.16 |
| minShare=0.002 | 33.67 35.90 | 34.46 36.94 | 36.06 38.91 |
| minShare=0.025 | 33.72 35.67 | 34.53 36.84 | 36.15 38.94 |
| aroundDeg=5 | 33.62 35.90 | 34.53 37.01 | 36.32 39.17 |
| aroundDeg=20 | 33.63 35.66 | 34.40 36.62 | 35.71 38.46 |
| extrapolateMs=0 | 33.53 35.46 | 34.36 36.64 | 36.08 38.87 |
| extrapolateMs=200 | 33.68 36.08 | 34.49 37.07 | 36.07 38.94 |
| periodMs=100 | 33.67 35.81 | 34.48 36.89 | 36.12 38.91 |

From that with gain=MSE, extrapolateMs=200, order=1, rushMs=0:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 33.68 36.11 | 34.65 37.35 | 36.34 39.29 |
| edgeWorth=0 | 33.57 36.01 | 34.68 37.36 | 36.67 39.49 |
| aroundDeg=5 | 33.62 36.07 | 34.64 37.33 | 36.52 39.44 |
| aroundDeg=15 | 33.67 36.28 | 34.58 37.36 | 36.18 39.16 |
| minShare=0.003 | 33.58 36.13 | 34.52 37.29 | 36.18 39.17 |
| graceMs=150 | 33.49 35.76 | 34.42 37.14 | 36.45 39.44 |
| graceMs=250 | 33.67 36.12 | 34.64 37.29 | 36.28 39.18 |
| viewDeg=5,edgeWorth=0 | 33.55 36.03 | 34.56 37.30 | 36.40 39.36 |
| viewDeg=-5 | 33.76 36.16 | 34.75 37.39 | 36.43 39.35 |
| extrapolateMs=120 | 33.66 36.16 | 34.65 37.34 | 36.38 39.33 |
| horizonMs=900 | 33.71 36.24 | 34.70 37.42 | 36.22 39.16 |
| leadMs=800 | 33.68 36.11 | 34.65 37.35 | 36.34 39.29 |
| fitMs=500,extrapolateMs=1000 | 33.00 34.99 | 33.83 36.28 | 35.92 38.83 |

From that with viewDeg=-5, aroundDeg=15. The last row became the default.

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 33.80 36.24 | 34.70 37.36 | 36.25 39.19 |
| optimism=0.85 | 33.74 36.38 | 34.66 37.41 | 36.19 39.17 |
| optimism=1.15 | 33.79 36.22 | 34.66 37.32 | 36.25 39.16 |
| optimism=1.3 | 33.83 36.11 | 34.71 37.19 | 36.25 39.10 |
| optimism=1.6 | 33.83 35.82 | 34.66 36.98 | 36.22 38.93 |
| viewDeg=-10 | 33.80 36.32 | 34.70 37.33 | 36.20 39.12 |
| horizonMs=900 | 33.81 36.38 | 34.77 37.46 | 36.14 39.08 |

### Sphere

At 1, 2 and 3 times the link, from reserveMs=200, waitMs=20:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 31.95 34.48 35.33 | 33.27 36.47 37.95 | 33.31 36.37 37.95 |
| reserveMs=0 | 31.82 34.13 35.28 | 33.27 36.38 37.94 | 33.32 36.37 37.96 |
| reserveMs=600 | 31.79 34.24 35.46 | 33.27 36.43 37.93 | 33.29 36.35 37.92 |
| reserveMs=1200 | 31.66 34.14 35.41 | 33.11 36.28 37.99 | 33.25 36.28 37.85 |
| reserveMs=9999 | 31.74 34.07 35.27 | 33.20 36.26 37.55 | 33.14 36.17 37.20 |
| waitMs=5 | 31.89 34.69 35.30 | 33.27 36.44 37.95 | 33.30 36.38 37.94 |

From waitMs=5, the default:

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 31.89 34.70 35.28 | 33.28 36.42 37.87 | 33.30 36.37 37.94 |
| optimism=0.9 | 31.78 34.51 35.76 | 33.18 36.42 37.91 | 33.30 36.35 37.96 |
| optimism=1.1 | 32.07 34.87 35.34 | 33.29 36.42 37.96 | 33.31 36.40 37.96 |

### Equal

From waitMs=5, burstMs=0, baseAhead=1. Each cell is spread, then aligned.

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 34.26 36.88 34.33 36.84 | 35.46 38.34 35.53 38.32 | 37.27 40.28 37.25 40.19 |
| burstMs=100 | 34.25 36.84 34.34 36.77 | 35.44 38.32 35.53 38.28 | 37.24 40.26 37.22 40.16 |
| burstMs=300 | 34.24 36.90 34.32 36.75 | 35.44 38.33 35.53 38.27 | 37.24 40.26 37.21 40.14 |
| burstMs=1000 | 34.26 36.82 34.32 36.80 | 35.45 38.30 35.54 38.29 | 37.22 40.24 37.16 40.13 |
| waitMs=20 | 34.21 36.83 34.22 36.79 | 35.44 38.32 35.47 38.32 | 37.26 40.27 37.25 40.25 |
| waitMs=2 | 34.28 36.94 34.35 36.81 | 35.48 38.36 35.55 38.27 | 37.27 40.28 37.25 40.16 |
| baseAhead=0 | 34.23 36.81 34.26 36.81 | 35.46 38.29 35.48 38.30 | 37.24 40.26 37.23 40.27 |

After a change to the predictor. The default became optimism=2, burstMs=300.

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 34.44 37.18 | 35.73 38.68 | 37.32 40.36 |
| optimism=1.5 | 34.71 37.42 | 36.01 38.96 | 37.43 40.45 |
| optimism=2 | 34.83 37.43 | 36.12 39.01 | 37.38 40.35 |
| optimism=2.5 | 34.92 37.33 | 36.12 38.90 | 37.27 40.17 |
| optimism=3 | 34.89 37.08 | 36.04 38.68 | 37.15 39.92 |
| optimism=4 | 34.58 36.42 | 35.73 38.03 | 36.78 39.21 |
| optimism=2,burstMs=300 | 34.85 37.49 | 36.12 39.02 | 37.37 40.35 |
| optimism=2,waitMs=2 | 34.86 37.43 | 36.13 39.01 | 37.38 40.36 |

From the default, once the auction's own settings were fixed. For the best mean, use optimism=1.3.

| Variant | `worst5_db` | `turn_db` | `mean_db` |
|---|---|---|---|
| - | 34.75 37.31 | 35.78 38.57 | 37.13 40.10 |
| optimism=0.8 | 33.79 36.40 | 35.39 38.31 | 37.22 40.26 |
| optimism=1 | 34.14 36.78 | 35.59 38.44 | 37.31 40.35 |
| optimism=1.3 | 34.53 37.05 | 35.75 38.55 | 37.32 40.33 |
| optimism=1.6 | 34.66 37.26 | 35.79 38.59 | 37.26 40.25 |
| optimism=2.5 | 34.78 37.26 | 35.75 38.47 | 36.98 39.89 |
| optimism=1.3,burstMs=0 | 34.51 37.08 | 35.75 38.57 | 37.32 40.33 |

## The rivals as they are tuned

| Name | Predicts | Spends the link |
|---|---|---|
| `lumen` | calibrated shares, with the crowd map | by auction |
| `oracle` | the true future (simulator only) | by auction |
| `equal` | as `lumen` | equal shares. Each viewer runs the auction's planner alone on its share, so the gap to `lumen` is what trading between viewers earns |
| `round` | as `lumen` | rates auctioned once a second, which cannot be resold within the round. The gap to `lumen` is what clearing at every tick earns |
| `dragonfly` | a line through the last 50 ms, followed for 100 ms and then held | equal shares. A tile is worth its fall in MSE x its overlap with the predicted view after it would arrive. Level by level, each upgrade takes the best place in the queue, and is charged for the delay to the rest |
| `dragonfly-long` | a line through the last 500 ms, followed for a second | as `dragonfly`, with a wider region of interest |
| `flare` | a line through the last 50 ms, followed for 200 ms and then held | equal shares. One level for tiles in the predicted view less 5 degrees, and one, no higher, for tiles within 15 degrees of the view: the best pair that has every tile there within 200 ms of its first use |
| `sphere` | nothing | equal shares. One level for all 72 tiles of a segment, up to three segments ahead: the level that the share pays for, or the next when the buffer allows |

Both plan again
at the first frame after 50 ms, and neither upgrades a tile twice. Their planners run at the site, so they pay for no
request round trip and know their rate exactly.

**Equal shares.** Every bidding viewer gets the same rate, or its own link's if that is lower. Unused share is
passed on: the common rate rises until viewers wait 5 ms for the link on average. A tile starts
while the viewer's balance is positive and travels at the full speed of the viewer's link.

**`sphere` also receives the base layer**, since no policy can switch that off. A player that fetched its level in place
of the base layer would have 1.2 Mbps more: on a full site, add 0.25 to `--link-scale` to model it.

## The lead, part by part

Each step changes one part of `dragonfly`. The figures are simulated `worst5_db`, as means of five seeds at commit `c1aeb6ce`. A gap's standard deviation over the seeds is at most 0.15 dB.

```sh
./lumen compare scenarios/region-tenth.yaml --seeds 5 --link-scales 1 --steering off --policy lumen,dragonfly,lumen+dragonfly,dragonfly+lumen
```

| | Policy | One site, aligned | One site, spread | `region-tenth` |
|---|---|---|---|---|
| The rival | `dragonfly` | 34.60 | 34.62 | 34.96 |
| With our prediction alone | `lumen+dragonfly` | 34.95 | 34.95 | 35.25 |
| With our auction alone | `dragonfly+lumen` | 35.47 | 35.83 | 36.01 |
| With both | `lumen` | 36.28 | 36.52 | 36.70 |
| With steering too | `lumen` | | | 41.15 |

So prediction is worth 0.3 to 0.8 dB, the auction 0.9 to 1.6 dB, and steering 4.5 dB where neighbors have room. The one site has 200 viewers for 60 s, from seed 9101.

With viewers spread evenly beforehand and no steering, an earlier version scored 43.02 in `fleet-twentieth`, 41.00 in `region-tenth` and 39.61 in `hot-cluster`, which is about the most that steering could give.
