# The auction on real films

**Problem.** The auction was tuned on the synthetic show, whose tiles are all about as hard, and whose base layer is 6 dB under a full site's picture. On a film it is 10 dB under, and some tiles need several times the bytes of others.
Against an [untiled stream](untiled-rival.md) we needed 0.90 of the link for the worst 5% of seconds, and 1.12 for the worst 1% of frames.

All figures are simulated, from [tables](../docs/reference/simulator.md#a-film-as-a-table) of the films. A *light* table imitates a coming encoding: the base layer has a third of its bytes and is 1.5 dB worse, tiles are a fifth smaller, and the levels lie at 1.4, 2, 2.5, 3.1 and 5 of the old ones.

## How much there is to win

For each viewer-second of a run we computed the best tiles for the view that really came, and then the one quality that the link could give to all.

| Film, heads, link | Worst 5% | Middle half | All alike, with foresight |
|---|---|---|---|
| Church, recorded, whole | 38.19 | 39.47 | 40.57 |
| Drive (light), recorded, 0.6 | 38.52 | 39.78 | 40.62 |
| Church (light), concert, 0.5 | 36.83 | 38.44 | 38.89 |
| Busker (light), recorded, 0.5 | 37.69 | 39.17 | 39.86 |

So no auction and no predictor can gain over 2.4 dB, or about 30% of the link. The `oracle` predictor gains 0.95. Of the rest, we found how to take very little.

## Options

The mean of those four cases, with 60 viewers for 40 s and seed 1. Differences under 0.05 dB in the first column are noise.

| Change | `worst5_db` | Worst 1% of frames |
|---|---|---|
| None | 37.89 | 35.15 |
| No credit at all | 37.97 | 35.16 |
| Payments divided by the view's bytes at the usual MSE | 37.92 | 35.17 |
| **Payments divided by difficulty at level 2** | 37.94 | 35.19 |
| No credit, hardship of 20 steps, power 3 | 37.91 | 35.08 |
| The same, power 6 | 37.93 | 34.67 |
| The same, power 12 | 37.80 | 34.23 |
| Bids by solid angle | 37.72 | 34.62 |
| Bids half by solid angle | 37.85 | 35.04 |
| Selling 95% of the link | 38.03 | 35.24 |
| Read-ahead takes at most 10%, not 37% | 37.91 | 35.02 |
| *With difficulty from here on* | | |
| **Lots due 30 ms early** | 37.92 | 35.97 |
| 70 ms | 37.89 | 36.07 |
| 150 ms | 37.77 | 36.05 |
| A still head's blur of 4 degrees, not 0.5 | 37.91 | 35.34 |
| 8 degrees | 37.87 | 35.47 |
| A moving head's blur, three times as wide | 37.89 | 35.32 |
| Tiles deferred from 300 ms, not 160 | 37.74 | 34.85 |
| A new bid at a surprise of 2.5 degrees, not 5 | 37.97 | 35.21 |
| A served lot reopens for 1 step, not 4 | 37.91 | 35.11 |
| For 10 steps | 37.90 | 35.11 |
| Tiles on screen worth 8 steps more, not 3 | 37.68 | 34.01 |
| *And due 30 or 35 ms early* | | |
| Tiles on screen worth nothing more | 37.95 | 35.92 |
| The same, and hardship of 16 steps, power 5 | 37.98 | 35.98 |
| Upgrades on screen due in 100 ms, not 50 | 37.94 | 35.31 |
| What is usual is remembered for 1 s, not 4 | 37.92 | 36.06 |
| For 0.3 s | 37.93 | 36.12 |
| A lot is weighed again at its sale if the price has moved by 2 steps | 37.97 | 35.95 |
| The same, and hardship of 20 steps, power 6, 1 step on screen | 38.01 | 36.08 |
| Read-ahead follows the price more and the store less | 37.94 | 35.91 |

**The worst frames were first frames.** A print of bad seconds showed many that began at 28 to 32 dB and were at 39 dB three frames later. The price fills the link right up to each deadline, so any new demand makes somebody late. The synthetic show hid it, since its base layer is so good.

**Wrong guesses.** We expected a stronger hardship factor to level the seconds once credit was out of its way. It did not. Nor was the cause a slow memory of what is usual, or a price that moves between weighing and sale. About half of the worst seconds lie in a run's first twelve, while buffers fill and the first firework comes.

## On films that nothing was tuned on

100 viewers for 60 s, seed 1001, with the measuring half of the recorded heads. *After* includes the [changes for slow links](own-links.md).

| Film | Heads | `worst5_db` before | after | Worst 1% of frames before | after |
|---|---|---|---|---|---|
| Choir | recorded | 41.86 | 41.89 | 39.37 | 40.21 |
| Parade | recorded | 41.53 | 41.92 | 39.19 | 40.46 |
| Orchestra | recorded | 40.54 | 40.57 | 37.96 | 38.79 |
| Club | recorded | 45.32 | 45.32 | 43.43 | 43.86 |
| Fireworks | recorded | 46.84 | 47.01 | 45.02 | 45.64 |
| Mean of the five | concert | 43.85 | 43.83 | 41.26 | 41.89 |
| Mean of the five, light, on half the link | recorded | 41.53 | 41.69 | 38.88 | 40.06 |

The synthetic show, with 200 viewers (spread, aligned and recorded; seeds 1001 and 1002), goes from 36.53 to 36.51 in `worst5_db`, and from 35.18 to 35.27 in its worst frames. The clearing was not timed again.

## Credit, and what cheaters gain

A tile's *difficulty* is its size at level 2 times its MSE to the power of 0.75, which is in proportion to the bytes that it needs for any one MSE. It gains only where a film's hard parts lie together, as in the parade. Our films are mosaics, and probably more even than a stage under a dark roof.

A lot's payment is divided by the mean difficulty of its bid. A wide bid then pays less for its easy tiles, so we also tried charging each tile by its own. That gave the parade 41.84 and the light tables 41.59.
That was never in the product. With it, one viewer in `OverloadStoriesTest.fourRecoverOnceALostRegionIsBack` stalled for 1.9 s, some 18 s after the region's return, and that was not traced.
This is the change in `mean_db` with one cheater in 20, among 2,000 recorded heads on the parade for 30 s:

| Cheat | Cheaters, before | By the bid | By the tile | Others, before | By the bid | By the tile |
|---|---|---|---|---|---|---|
| Inflated bids | +0.53 | +1.02 | +0.80 | -0.05 | -0.10 | -0.08 |
| Faked turns | -2.07 | -1.74 | -1.72 | -0.05 | -0.08 | -0.08 |
| Faked deadlines | -0.13 | -0.15 | -0.17 | -0.01 | -0.02 | -0.02 |
| Reconnecting | -2.55 | -2.27 | -2.21 | -0.07 | -0.10 | -0.10 |

**The goal that cheaters gain no more than before is missed** for inflated bids. Such a bid is scaled down to a flat one, which buys more bytes until credit stops it. On a film, the tenth that credit allows is worth 0.7 dB, twice what it is on the synthetic show.
These options were tried on the charge by the tile. They are means over three tuning films, with 12 cheaters among 120 viewers for 40 s:

| Option | Others' `worst5_db` with no cheater | Inflated bids gain | Others lose |
|---|---|---|---|
| Before | 39.06 | 0.48 | 0.14 |
| No difficulty | 39.08 | 0.45 | 0.15 |
| By the tile, within 3 times | 39.11 | 0.62 | 0.16 |
| Within 1.4 times | 39.07 | 0.51 | 0.15 |
| A power of 0.5 | 39.15 | 0.62 | 0.17 |
| An allowance of 5%, not 10% | 38.96 | 0.52 | 0.15 |
| Of 2% | 38.83 | 0.39 | 0.15 |
| Of 7%, and 2 s of free debt | 38.89 | 0.43 | 0.15 |
| Hardship of 5 steps | 39.13 | 0.59 | 0.17 |
| Debt halves a bid's worth after 0.4 s, not 1 | 39.03 | 0.60 | 0.15 |

Every way to hold cheaters to their old gain took the honest viewers' gain away, or more. The difficulty gains 0.4 dB on the one uneven film, and doubles what such cheaters gain and cost. **So it was removed;** commit `1f8582e0b` has it.

### In the release

The parade was measured again in the same way at commit `543747f15`, in its new encoding, with seed 1001. `lumen bench cheaters` plays only the synthetic show, so a few lines called `Simulation.measure` with each `Cheat`. With no cheater, those viewers had a `mean_db` of 46.06, and the others 46.11.

| Cheat | Cheaters' change | Others' change |
|---|---|---|
| Inflated bids | +0.43 | -0.06 |
| Faked turns | -4.19 | -0.05 |
| Faked deadlines | 0.00 | -0.02 |
| Reconnecting | -4.85 | -0.07 |

So the one cheat that pays gains no more than the 0.53 dB of before.

## Not taken

- **Bids by solid angle** gain 0.34 dB by that measure, and cost `worst5_db` 0.18 and the worst frames 0.38 (three held-out films and the synthetic show). The limit for taking them was 0.15.
- **Selling 95%** gains 0.14 dB where packets are not simulated. Packet by packet, on the synthetic show, it gains 0.00 dB, and 0.02 behind a queue of 10 ms.
