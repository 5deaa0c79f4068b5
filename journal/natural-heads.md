# Heads that were not tuned on

**Problem.** Every synthetic firework was the same level turn of 120 degrees at a steady 300 degrees a second, and the predictor had
learned it: it followed a fast turn at full speed to the viewer's habitual size. With fireworks that go to a place with a bell-shaped speed,
the lead over `dragonfly` with aligned playheads fell from 1.8 to 1.5 dB, and to 1.2 on the other kinds.

Figures are simulated `worst5_db`. Tuning used 50 to 150 viewers, seeds under 20 and the fitting half of the recorded traces. *Unfamiliar*
is a first showing with every other kind of firework; those kinds were among the tuning heads, on other seeds. *Own link* is 10 to 25 Mbps
on a site with room. Differences under 0.03 mean nothing. [docs/results/quality.md](../docs/results/quality.md) has the figures on seeds that nothing was tuned on.

## What the worst seconds have in common

We printed every frame of 100 viewers at 12.5 Mbps each. The guess was frames at the base layer, and it was wrong again: the worst 5% had 0.5%
of their view there. Two thirds of them held a turn faster than 180 degrees a second (a sixth of all seconds do), and they were simply a third of
a level lower. A turn buys its view twice, and a tile bought as a passing one stays at its low level when the head stops on it.

To see how much prediction could give, we told the predictor the rest of each turn once the head had reached a speed.

| Knows | 5 Mbps, aligned | unfamiliar | 12.5 Mbps, aligned | unfamiliar | Own link |
|---|---|---|---|---|---|
| Nothing | 36.28 | 35.93 | 39.95 | 39.45 | 38.78 |
| The turn, from 160 degrees a second | 36.44 | 36.22 | 40.17 | 39.88 | 38.95 |
| From 80 | 36.53 | 36.37 | 40.27 | 40.03 | 38.99 |
| From 25 | 36.64 | 36.50 | 40.40 | 40.19 | 39.13 |
| Everything (`oracle`) | 37.16 | 37.08 | 41.18 | 41.16 | 39.92 |

So over half of the gap is not knowing *when* a turn starts. With aligned playheads a site sends a segment during the whole second before it, and
a firework wastes what has left. In one such second the price rose by three octaves. No model of a turn recovers that.

## A bell in place of damped velocity

The speed is extrapolated as a normal curve that has the head's present speed and rate of growth. Each row adds to the one before.

| | 5 Mbps, aligned | unfamiliar | 12.5 Mbps, aligned | unfamiliar | recorded, spread | Own link |
|---|---|---|---|---|---|---|
| Damped velocity, and learned sizes | 36.28 | 35.93 | 39.95 | 39.45 | 39.94 | 38.78 |
| The bell, and a surge's pitch, untuned | 36.41 | 36.18 | 40.17 | 39.75 | 39.86 | 39.04 |
| Tuned | 36.48 | 36.24 | 40.26 | 39.87 | 40.08 | 39.13 |
| Still heads first, and all of a viewer's own link | 36.51 | | | 39.84 | | 39.29 |

- The growth is the whole gain: a bell without it scored as damped velocity did. Pitch gave 0.07 to 0.13 where there is history.
- Thirty constants were moved together, by random steps in opposite pairs. They went towards stopping short, a narrower blur, and deferring more.
- **It loses 0.3 dB on the old fireworks**, whose heads stop dead from full speed: 36.07 to 35.79, and 39.54 to 39.19. No real head does that, so we accepted it.
- Selling to still heads first gains 0.05 in the mean with aligned playheads, and about 0.03 in the worst 5%.
- The own-link gain is nearly all from filling the link instead of 90% of it.

| Bid again | Bids a second | Mean of six settings |
|---|---|---|
| On a surprise of 6 degrees, after 90 ms | 3.7 | 38.77 |
| 4 degrees, after 60 ms (5 was **kept**, at 4.3 bids) | 4.7 | 38.82 |
| 2 degrees, at once | 8.1 | 38.84 |

On real processes, 600 viewers took 0.91 of an edge's cores with the old predictor and 0.93 with the new, and the median clearing took 1.87 and 1.96 ms (one run each).

## A mistake: one deferral for every path

Tuning at a round trip of 20 ms cut the deferral from 300 to 175 ms. At 200 ms that cost 0.5 dB against 350, which we saw only because we looked.
The deferral and the blur now grow with the round trip. Mean of eight settings, seed 1, for all changes together:

| Round trip, ms | Before | After |
|---|---|---|
| 20 | 39.26 | 39.64 |
| 100 | 38.65 | 39.36 |
| 200 | 37.49 | 38.76 |

## Credit punished lively heads

On recorded heads, turning credit off gained 0.5 dB, more than any predictor. Some people turn all the time, run into debt, and have the worst seconds.

| | Recorded, 12.5 Mbps | 5 Mbps | A faker's bytes, in fair shares |
|---|---|---|---|
| As it was | 40.06 | 35.89 | under 1.15 |
| Hardship's steps are not charged for | 40.43 | 36.09 | 1.25 |
| The same, for a lot's first purchase only | 40.18 | 35.88 | 1.67 |
| 10 s of free debt, not 3 | 40.41 | 36.15 | not measured |
| **A tenth over a fair share is free** | 40.36 | 36.10 | under 1.15 |

A lively head and a faked one look alike, so any such help is open to both. The allowance has a plain bound. More free debt would help only a show's first minutes.

## Result

Seeds 1001 and 1002, 200 viewers, and the measuring half of the recorded traces. Nothing was tuned on them. Other changes to the site fell between the two commits.

| `worst5_db` before | Aligned | Gain | Spread | Gain |
|---|---|---|---|---|
| 5 Mbps, reference | 36.20 | 0.20 | 36.46 | 0.22 |
| unfamiliar | 35.69 | 0.23 | 36.22 | 0.30 |
| recorded | 36.08 | 0.16 | 36.37 | 0.12 |
| 12.5 Mbps, reference | 39.95 | 0.29 | 40.24 | 0.36 |
| unfamiliar | 39.21 | 0.34 | 39.83 | 0.45 |
| recorded | 39.97 | 0.27 | 40.27 | 0.28 |
| Own link | 38.92 | 0.51 | 38.91 | 0.51 |

## Tried, and left out

| Idea | Result |
|---|---|
| Pulling a turn's end towards where the head last came from, or the front | 0.01 worse |
| Pulling it towards the crowd's place | 0.01 better; the surge has already bought that place |
| Hedging more where the link is cheap: 3 and 10 times the weight for anywhere else | 0.00 and -0.07 over 12.5 Mbps, 30 Mbps and own links; the mean lost 0.05 and 0.23. An upgrade costs the whole tile at any price |
| A blur that follows the doubt about a turn's end | 0.16 worse |
| Hedging for the turn back, from the map | +0.05 at 12.5 Mbps, -0.03 at 5 |
| Hardship at powers 4 to 8, with up to 20 steps | within 0.02, and the mean falls |
| Hardship weighted by the time left, or carried to the next segment | 0.00 to -0.03 |
| Raising the price when many heads move, or when repurchases rise | 0.00 to -0.03. Smaller lots only leave sooner, and are wasted all the same |
| A store of lead time: sell 100 ms early while the price is usual, and use that up in a spike | +0.06 with fireworks at 12.5 Mbps, -0.06 on recorded heads, -0.04 in the mean |
| A new map format with place and pitch | Not needed. The pitch can be read from the next segment's shares, so old stores and players work unchanged. A turn straight up still makes no surge |

## Field of view and roll

The share tables were worked out for one view, with mirror symmetry. A rolled view keeps only the symmetry of a half turn, which serves as well.
The predictor keeps tables for each 6 degrees of roll. Tying the error in pitch to that in yaw cut them from 84 to 11 for each, and cost nothing.
The browser already bid for its own window, which cannot roll.

## The goals, at commit 2e75077

[docs/results/quality.md](../docs/results/quality.md) has the figures.

| Goal | Outcome |
|---|---|
| The strongest rival needs twice the link | Missed: 1.6 to 1.7 times |
| `worst5_db` within 0.6 dB of `oracle` at 5 Mbps a viewer, and within 0.9 at 12.5 | Met with spread playheads and missed with aligned ones, on all three kinds of heads |
| True history gains 0.3 dB | Met only with aligned playheads at 12.5 Mbps |
| Mirrored history costs under 0.2 dB | Met |
| `mean_db` within 0.8 dB of `oracle` aligned and 0.5 spread, and not under that of `equal` | Met |
| Under 1% of the view at the base layer in turns, and through a rolled headset | Met |
| A cheater gains under 0.3 dB, and costs the others under 0.1 | Met |
| 333 viewers on 10 Gbps come within 0.5 dB of the whole sphere at the top level | Met |

## The synthetic heads in version 0.4.0

A head rests, wandering a little, then turns with a bell-shaped speed that peaks near 10 x size^0.55 degrees a second.
The further it is from the front, the likelier it is to turn back. Traces are sampled at 50 Hz.

| | `concert` | its target | `lively` | its target |
|---|---|---|---|---|
| Speed p50 / p90 / p99, degrees a second | 4.6 / 34 / 114 | 4.4 / 35 / 105 | 15 / 78 / 165 | 18 / 73 / 173 |
| Time under 5 degrees a second | 53% | 52% | 21% | 24% |
| Turns a minute | 12 | 12 | 26 | 26 |
| Turn size p50 / p90, degrees | 26 / 77 | 27 / 84 | 37 / 115 | 38 / 120 |
| Standard deviation of pitch, degrees | 11 | 12 | 17 | 16 |
| Time within 30 degrees of the front | 75% | 80% | 43% | 38% |

These are 150 heads for 120 s with no fireworks, as `SyntheticHeadTest` measures them. Speed is taken over 100 ms. A turn
is a stretch above 20 degrees a second whose path is at least 10 degrees long. The targets are statistics of five music
performances from Wu et al. (MMSys 2017) and of Nasrabadi et al., "A Taxonomy and Dataset for 360° Videos" (MMSys 2019).

Fireworks go off 8 s into a show and then every 11 s, each up to 1.5 s early or late, on a random side. Each viewer
watches each with a chance of 80%. It starts within 500 ms to turn to the firework's place, the short way round, and stops near it,
with a standard deviation of 15 degrees in yaw and 8 in pitch. The speed is a bell that peaks at 220 to 380 degrees a second.
The viewer starts to turn back 3 to 5 s after it started, with a peak of 150 to 300. Its own motion waits during the turns, and goes on between them.

## Further figures at commit 2e75077

These are simulated: 200 viewers for 60 s, the mean of seeds 1001 and 1002.

With 12.5 Mbps a viewer:

| Heads | Playheads | `lumen` | `dragonfly` | `oracle` | Gap |
|---|---|---|---|---|---|
| Reference | aligned | 40.24 | 38.22 | 41.18 | 0.94 |
| | spread | 40.60 | 38.17 | 41.20 | 0.60 |
| Unfamiliar | aligned | 39.55 | 37.96 | 41.09 | 1.54 |
| | spread | 40.28 | 37.93 | 41.11 | 0.83 |
| Recorded | aligned | 40.24 | 38.68 | 41.20 | 0.96 |
| | spread | 40.55 | 38.67 | 41.22 | 0.67 |

This is the change in `worst5_db` on the reference show, against a first showing.

| Link a viewer | Playheads | No history | True history | Mirrored history |
|---|---|---|---|---|
| 5 Mbps | aligned | 36.19 | +0.21 | -0.17 |
| | spread | 36.63 | +0.05 | +0.03 |
| 12.5 Mbps | aligned | 39.86 | +0.38 | -0.12 |
| | spread | 40.44 | +0.16 | +0.03 |

These are for a full site. The last three columns are the multiple of the link at which the rival matches `lumen`.

| Policy | Playheads | `worst5_db` | `turn_db` | `mean_db` | Worst 5% | Turning | Mean |
|---|---|---|---|---|---|---|---|
| `lumen` | aligned | 36.40 | 37.10 | 37.35 | | | |
| | spread | 36.68 | 37.39 | 37.58 | | | |
| `dragonfly` | aligned | 34.69 | 35.50 | 36.41 | 1.60 | 1.55 | 1.26 |
| | spread | 34.70 | 35.53 | 36.41 | 1.72 | 1.65 | 1.33 |
| `flare` | aligned | 34.05 | 35.02 | 35.85 | 1.76 | 1.66 | 1.35 |
| | spread | 34.19 | 35.20 | 36.00 | 1.88 | 1.74 | 1.38 |
| `dragonfly-long` | aligned | 33.55 | 34.23 | 35.06 | 2.23 | 2.15 | 1.78 |
| | spread | 33.55 | 34.25 | 35.06 | 2.45 | 2.32 | 1.87 |
| `sphere` | aligned | 31.77 | 33.03 | 33.04 | 3.5 | 2.6 | 2.8 |
| | spread | 31.79 | 33.06 | 33.04 | 3.6 | 2.8 | 2.9 |

With twice the link `dragonfly` scores 37.3, which is above even `oracle` on one. The rivals are tuned for `worst5_db`, on
fireworks that were all alike, and they use no history.

| Measure | Aligned | Spread |
|---|---|---|
| `mean_db` under that of `oracle` | 0.50 | 0.30 |
| `mean_db` of `equal` | 37.05 | 37.02 |
| `turn_base_share` | 0.42% | 0.38% |
| `base_share` of a 110 x 96 degree headset rolled by 45 degrees | 0.45% | 0.43% |
| The same, rolling from side to side every 8 s | 0.53% | 0.51% |
| The most that a cheater gains in `mean_db` (seed 1001) | -0.03 | 0.00 |
| The most that cheaters cost the others (seed 1001) | 0.03 | 0.02 |
| `mean_db` of 333 viewers with 200 Mbps links on 10 Gbps (seed 1001); the whole sphere at the top level scores 44.93 | 44.70 | 44.81 |

With own links of 10 to 25 Mbps on a site with room, `worst5_db` is 39.4 on the reference show. `dragonfly` scores 38.3 to 38.4 there, and `oracle` 40.4.

The table is `worst5_db` for 30 viewers with spread playheads, seed 1001. None of them stalled.

| Own link, Mbps | A full site, 20 ms round trip | 200 ms | 6 times the link, 20 ms | 200 ms |
|---|---|---|---|---|
| 2 | 29.9 | 29.8 | 29.9 | 29.8 |
| 5 | 35.3 | 33.8 | 35.3 | 33.8 |
| 12 | 36.6 | 36.0 | 39.1 | 38.3 |
| 25 | 36.7 | 36.1 | 41.9 | 41.0 |
| 200 | 36.8 | 36.2 | 44.0 | 43.3 |

The reference show for 600 viewers, aligned, for 22 s, has a simulated `worst5_db` of 36.47. Two *real* runs scored 36.42 and 35.95, with no stall.
They had kernel-shaped links, TLS and a 2-core edge, on 8 cores of a busy virtual machine (AMD EPYC, Temurin 25).
Performance has real runs of a whole site.

```sh
cat > show.yaml <<END
name: show
seed: 1001
duration_s: 60
generate: {viewers: 200, timing: aligned}
END
./lumen compare show.yaml --link-scales 1.5,2,2.5,3 --out out/show  # every report is in compare.json
./lumen bench cheaters                                              # one viewer in 20 cheats
```

| For | Change |
|---|---|
| 12.5 Mbps a viewer | read the link scale 2.5 |
| No history, or mirrored | `history: 0`, or `mirror_history: true` |
| Unfamiliar heads | the `generate` block of `scenarios/unfamiliar-heads.yaml` |
| Recorded heads | `traces: FOLDER`, which holds a folder for each video |
| A rolled headset | the `headset` of `scenarios/rolled-headset.yaml`, with or without `sway_s` |
| 333 viewers | `viewers: 333, site_link_mbps: [10000], link_mbps: [200]` |
| Their whole sphere at the top level | the same with `link_mbps: [1000]`, and `simulate --policy sphere --link-scale 10` |
| Viewers' own links | `link_mbps: [10, 25]` at a link scale of 6; or `viewers: 30, link_mbps: [12], rtt_ms: [200]` |
| Real processes | `viewers: 600, site_cores: [2]`, `duration_s: 22`, and `run` |

Break-even multiples are interpolated in the logarithm of the link: between 1, 1.5, 2 and 3 on the reference show; between 1, 3 and 4 for
`sphere`; and between 1, 1.4 and 2 on other heads.

On the reference show at that commit, crowd maps add up to 0.21 dB, and maps that point the wrong way cost up to 0.17 dB.
