# AV1, and x264's cheap gain

**Problem.** On real footage, a better codec has more to give than any predictor. The goal was 0.5.0's `worst5_db` on 1.6 times less link. It is **missed** by 0.3 dB: AV1 matches it on about 1.5 times less.

## The encoders

This is one row of one second of the [4K mosaic](real-video.md), at four rate factors. The fixed camera is a still of it with a small moving inset and grain. A gain is how many times fewer bytes give the same
luma PSNR, here at about 36 dB for the moving picture and 39.5 dB for the still. The times are the moving picture's, in single runs on a shared machine. x264 had one reference and no weights, which [turns](three-decoders.md) need.

| Settings | Core-seconds a level | Gain, moving | Gain, fixed camera |
|---|---|---|---|
| x264 as in 0.5.0 | 0.45 | 1.00 | 1.00 |
| with 8 x 8 partitions | 0.47 | 1.05 | 1.05 |
| with `subme=4` | 0.51 | 1.10 | 1.02 |
| with `ipratio=2` | 0.43 | 0.99 | 1.02 |
| with `mbtree` | 0.45 | 0.97 | 0.97 |
| x264 `veryfast` | 0.62 | 1.08 | 1.05 |
| x264 `faster`, no `mbtree` | 0.73 | 1.19 | 1.07 |
| x264 `medium` | 1.01 | 1.26 | 1.09 |
| SVT-AV1 1.4, preset 10 | 3.17 | 1.67 | 1.27 |
| preset 8 | 6.64 | 1.98 | 1.50 |
| preset 6 | 11.50 | 2.08 | 1.57 |

x264 now has the partitions and `subme=4`, the two that cost little. The latter gives up to 0.9 dB less at the same rate factor, so the ladder's finest factors went down by 1. Publishing 4 s of the mosaic on four cores of a shared machine went from 35 and 33 s to 42 and 47, which is more than the rows above suggest. AV1 has preset 8, where the curve bends.

The ladder still counts in x264's rate factor, which `SvtAv1` maps to its own by a straight line. SVT-AV1 needs pictures of 64 pixels, so a small film is enlarged to 768. With a key frame every frame it wrote only the first as one, so a film of one frame a second is refused.

## What viewers get

These are simulations of 100 viewers of the footage, with spread playheads, as means of seeds 1001 and 1002. The first row was simulated by 0.5.0.

| Show | Link | `worst5_db` | `mean_db` |
|---|---|---|---|
| x264 as in 0.5.0 | 1 | 42.81 | 44.34 |
| x264 now | 1 | 43.58 | 45.05 |
| x264 now | 0.9 | 42.63 | 44.18 |
| AV1, base layer of 150,000 bytes | 1 | 45.28 | 46.75 |
| the same | 0.625 | 41.36 | 43.19 |
| AV1, base layer of 90,000 bytes | 1 | 44.92 | 47.41 |
| the same | 0.7 | 43.14 | 45.16 |
| the same | 0.625 | 42.52 | 44.41 |

The first version kept H.264's budget for the base layer, and matched 0.5.0 only on about 1.35 times less link: on a narrow link, a base layer that is better than it need be takes 40% of all.
The budget of 90,000 is H.264's divided by the expected gain of 1.7, and no other was tried. It costs 0.36 dB of `worst5_db` on a full link, and adds 0.66 to the mean.
This footage was the only real one at hand, so it both prompted that change and judged it, and the mosaic is made of it. Other footage may well give less.

## AV1 wants fast decoders

AV1 has eight reference pictures, and SVT-AV1 uses most of them for one tile, so tiles cannot take turns. They go through the [pool](three-decoders.md). This is `worst5_db` on the full link, with three decoders.

| Frames a second | H.264 | AV1 |
|---|---|---|
| 960 | 43.06 | 39.99 |
| 1,920 | 43.58 | 43.75 |
| No limit | 43.58 | 44.92 |

Chromium's software decoder is fast enough. In two runs of [the turning script](three-decoders.md#in-chromium) over the footage in AV1, it drew 30 frames a second, and a turn was sharp after a median of 277 and 237 ms.
The p90 was 829 and 391 ms, worse than with H.264's mosaic, and was not looked into. A tile's delay had a median of 30 and 36 ms, and a p95 of 72 and 68.

On a slow device AV1 is the worse choice. The cause is that a full site sends a segment's tiles just before it begins. A bid that asked for them half a second sooner should win most of that back, but the protocol has no field for it. That is the next thing to try.

## A title in both codecs

A ticket names one show's id, which the player checks the manifest against, and the storefront should not have to know the device.

**Which shows belong together.** Pairing by title, length and frame rate needs nothing new, but would give H.264 devices the old cut of a film that was graded again and published in AV1. An AV1 manifest that names its H.264 show would force an order on the two commands. So each show's folder has a small file, `film`, with a digest of the film and its options, which the catalogue keeps. A show from before that file must be published again to be paired.

**Who chooses.** The ticket names the H.264 show, and the other in a `twin` claim that older players ignore. The first version had the player name the id that it wanted. Unpublishing the AV1 show would then have left every capable device with a dead ticket. Now the player says `av1` among its abilities, and the site gives it the twin unless that is unpublished. A player keeps to the show that it was first welcomed to, and counts a welcome to the other as that site's refusal.

Traces and crowd maps go under the id that was watched, so the two audiences teach separate maps.

One manifest with both codecs was rejected on paper: every index, pack path and cache key would gain a codec, and older nodes could not carry the H.264 half.

Key frames 2 s apart were not tried. A tile would then need the segment before it, which bids, proofs and the buffer all assume that it does not.
