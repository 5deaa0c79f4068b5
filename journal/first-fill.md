# What the worst seconds of a film are made of

**Problem.** On half the link, `worst5_db` lay 1.6 dB under the mean, where an untiled stream's lies 0.7 under. Levelling that would be worth a seventh of the link. [An earlier search](hard-pictures.md) had found almost nothing.

All figures are simulated, from tables of the three tuning films on 0.45 to 0.55 of the link, with recorded heads and with fireworks.

## Where the gap is

We logged each sale and each frame.

- **In steady play there is little to level.** From the 22nd to the 47th second of the church, segments had a standard deviation of 0.39 dB. Twice the hardship factor over twice the range, with no credit, gave 0.34, and cost as much in the mean.
- **The mean flatters.** A run's first second is 3 to 6 dB above the rest, since newcomers have the link for two seconds before they play. Its last eight are about 1 dB above, since the base layers have all been sent.
- **The store of link time was empty when it was first needed.** Base buffers fill while the price is under its moving average. As a site fills, the price rises, so it is above that average in just the cheapest seconds. With fireworks on the church, 60% of the worst seconds were in the six after the first firework. Without any store, `worst5_db` falls by 0.57 dB.
- A sixth of the sharp bytes are bought for the segment that is already on screen. An oracle gains 0.97 dB.

## Options

Each by itself, as the change in the mean of five or six cases of 100 viewers for 60 s. The noise is about 0.03 dB.

| Change | `worst5_db` | Worst 1% of frames | The synthetic reference show |
|---|---|---|---|
| The store fills as fast as it may in a site's first 3 s of selling | +0.18 | +0.25 | 0.00 |
| For 4 s | +0.22 | +0.31 | -0.04 |
| For 5 s | +0.20 | +0.34 | -0.06 |
| A store that aims at the quality which the link could keep up | +0.06 | +0.09 | -0.05 |
| No credit | +0.14 | +0.09 | |
| Tiles on screen worth nothing more | +0.04 | +0.01 | -0.05 |
| Lots due 70 ms early, and late ones within 120 ms | +0.06 | -0.03 | |
| 120 ms, and within 250 | +0.07 | -0.98 | |
| A new bid at a surprise of 3 degrees, not 5 | +0.02 | +0.06 | |
| What is usual is remembered for 1.5 s, not 4 | +0.01 | +0.07 | |
| The base layer's error counts 1.3 times | -0.03 | +0.10 | |
| Turning heads are worth 1.5 steps more | -0.04 | -0.02 | |
| Tiles of a foretold firework are not deferred, and may leave 2.4 s ahead (fireworks only) | -0.05 | +0.08 | |
| 300 viewers in place of 100 | +0.14 | +0.18 | |

We built the first, with 3.5 s. On top of it, the second store, the lower worth on screen, the softer deadlines and the shorter memory gained 0.01 dB in any mix, so they were left out.
The gain belongs to a site that fills within seconds, as at a premiere and in every run of `compare`. A site that fills slowly has full buffers anyway.

**What it broke.** A site whose ten viewers all lose packets takes its network for full, and so sells out at a thirtieth of its link. It learns better only by sending nothing but the base layer, which the filling prevented: a later crowd got as little as 0.71 of its usual rate, in five seeds. So a link that has shrunk does not fill, which gives 0.92 to 1.00, against 1.00 before. The fuller buffers also exposed a late resume: a viewer that had lost its second site waited 3.06 s behind six newcomers with less in hand. Ranking it as if it had 3 s ended that, and the one failing draw of 64 in `UnnoticedCrashTest` too.

**Why it is not in the product.** On five films that nothing was tuned on, with both kinds of heads on half the link, it took `worst5_db` from 42.29 to 42.37 and the worst frames from 40.16 to 40.27. Those runs also lacked credit's allowance for hard pictures, which is worth about 0.06 dB; without it, inflated bids gained 0.55 dB and not 1.02. But with it, draw 13 of `LateStartsTest.norShouldTheyBehindOriginsThatStateNoRate` has a third segment 0.13 s late, where no stall is allowed.
That is probably chance: such a stall came in 1 of 176 draws without it and 2 of 148 with it, and this one stayed when the filling was stopped in a failover, or for want of CPU. The cause is a crash beside a site of one slow core, so mend that first. A later attempt to bring in this and [the timing of a lot](own-links.md#two-faults-in-the-timing-of-a-lot) failed `NarrowNetworkTest` at seed 221. The change's commit was not kept, so this entry is all that remains of it.

**A search of all constants at once.** We then drew 30 constants of the auction and the predictor at random, each high or low, for 360 runs, and fitted a plane. That gives each effect to 0.012 dB, for a tenth of the runs that one change at a time needs.
No constant was worth over 0.08 dB, and 216 more runs further down the slope were all worse. The constants are at a flat top, and more tuning is wasted.

## Not built

| Idea | Why |
|---|---|
| One proof for a lot | Neighbors in a level's tree share about four of their seven hashes, which is 1% of the sharp bytes on half the link, or 0.06 dB (computed). It needs a codec with state at both ends |
| Leave out the B frames of a late tile's past | The past is 3.5% of the link, and B frames are the smallest part of a tile. It needs a hash for each group |
| Bids by solid angle | [Measured before](hard-pictures.md#not-taken) at 0.18 dB, over the limit of 0.15 |
