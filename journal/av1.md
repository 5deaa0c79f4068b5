# AV1, and x264's cheap gain

**Problem.** On real footage, a better codec has more to give than any predictor. The goal was 0.5.0's `worst5_db` on 1.6 times less link. Preset 8 missed it by 0.3 dB, and [preset 6](#settings-from-other-footage) meets it by 0.09.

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

x264 now has the partitions and `subme=4`, the two that cost little. The latter gives up to 0.9 dB less at the same rate factor, so the ladder's finest factors went down by 1. Publishing 4 s of the mosaic on four cores of a shared machine went from 35 and 33 s to 42 and 47, which is more than the rows above suggest. AV1 first had preset 8, where the curve bends.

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

## Settings from other footage

So that the 360 footage would only judge, the next settings were chosen on two flat clips from Debian's packages: imageio's `cockatoo.mp4` (hand-held) and OpenCV's `vtest.avi` (a fixed camera over a street). Each gave three tiles of 320 x 320 and 60 frames.
A gain is against 0.5.0's x264, at about 40 and 36 dB. Times are core-seconds for the first clip, once, on a shared machine.

| Settings | SVT-AV1 1.4: time | moving | fixed | 4.2: time | moving | fixed |
|---|---|---|---|---|---|---|
| Preset 8 | 2.7 | 1.87 | 1.72 | 0.8 | 1.80 | 1.62 |
| with no temporal filter | 2.4 | 1.84 | 1.55 | | | |
| Preset 6 | 5.2 | 1.94 | 1.81 | 1.4 | 2.03 | 1.80 |
| **with pyramids of 8 frames** | 5.1 | 1.97 | 1.87 | 1.6 | 2.07 | 1.87 |
| Preset 5 | 10.3 | 2.04 | 1.92 | 2.3 | 2.11 | 1.91 |
| Preset 4 | | | | 2.9 | 2.17 | 1.95 |

The chosen row was then run once on the 360 footage, with version 1.4. It gives **42.90** on 1.6 times less link, against 42.81 for 0.5.0 on the whole link, and 45.27 on the whole link. At 960 and 1,920 frames a second it gives 40.24 and 44.05.
The base layer's budget still comes from that footage. The cost is time: its 4 s take 815 core-seconds, against 74 in H.264.

A newer encoder was the first guess, and is no gain by itself: 4.2 at preset 8 scored 41.98, half a dB below 1.4. It is much faster. With ffmpeg 9.0.2, 169 of the packager's 170 tests pass; the other film is still refused, but as unreadable and not for its change of codec.

## Key frames 2 s apart

On the same clips, this is how many times fewer bytes they take than key frames 1 s apart.

| | Moving | Fixed camera |
|---|---|---|
| x264 | 1.02 | 1.11 |
| SVT-AV1 1.4, preset 8 | 1.04 | 1.33 |

So only AV1 with a fixed camera gains much. It was not built. A head that turns in an odd second would have to buy and decode the second before as well, which is 2 / 1.33 = 1.5 times today's bytes, and turns are what the worst 5% consist of. That is arithmetic, not a simulation.
Bids, proofs and the buffer also assume that a tile needs no other, and AV1 is already short of decoding time.

## AV1 wants fast decoders

AV1 has eight reference pictures, and SVT-AV1 uses most of them for one tile, so tiles cannot take turns. They go through the [pool](three-decoders.md). This is `worst5_db` on the full link, with three decoders.

| Frames a second | H.264 | AV1 |
|---|---|---|
| 960 | 43.06 | 39.99 |
| 1,920 | 43.58 | 43.75 |
| No limit | 43.58 | 44.92 |

Chromium's software decoder is fast enough. In two runs of [the turning script](three-decoders.md#in-chromium) over the footage in AV1, it drew 30 frames a second, and a turn was sharp after a median of 277 and 237 ms.
The p90 was 829 and 391 ms, worse than with H.264's mosaic, and was not looked into. A tile's delay had a median of 30 and 36 ms, and a p95 of 72 and 68.

On a slow device AV1 is the worse choice. The cause is that a full site sends a segment's tiles just before it begins. So a player with slow decoders now names `early`, and its AV1 tiles are due 250 ms ahead in all.
These are simulations of two [light tables](hard-pictures.md), decoded as AV1 is:

| Frames a second | Due ahead, ms | `worst5_db` | Worst 1% of frames |
|---|---|---|---|
| 960 | 30 | 32.86 | 27.46 |
| 960 | 700 | 34.70 | 29.96 |
| 1,920 | 30 | 36.71 | 29.09 |
| 1,920 | 200 | 37.39 | 34.58 |
| 1,920 | 350 | 37.23 | 34.97 |
| 1,920 | 500 | 37.04 | 34.87 |
| 3,840 | 30 | 37.65 | 33.01 |
| 3,840 | 200 | 37.55 | 35.62 |
| 7,680 | 30 | 37.80 | 35.53 |
| 7,680 | 120 | 37.69 | 35.83 |

One lead serves from 1,920 to 5,000 frames a second, so a word among the abilities is enough. A number would have lengthened the hello, which older sites refuse. At 960 no lead saves AV1, so such a player still takes H.264. The browser page does not know its decoders' speed, and asks for no lead.

## A title in both codecs

A ticket names one show's id, which the player checks the manifest against, and the storefront should not have to know the device.

**Which shows belong together.** Pairing by title, length and frame rate needs nothing new, but would give H.264 devices the old cut of a film that was graded again and published in AV1. An AV1 manifest that names its H.264 show would force an order on the two commands. So each show's folder has a small file, `film`, with a digest of the film and its options, which the catalogue keeps. A show from before that file must be published again to be paired.

**Who chooses.** The ticket names the H.264 show, and the other in a `twin` claim that older players ignore. The first version had the player name the id that it wanted. Unpublishing the AV1 show would then have left every capable device with a dead ticket. Now the player says `av1` among its abilities, and the site gives it the twin unless that is unpublished. A player keeps to the show that it was first welcomed to, and counts a welcome to the other as that site's refusal.

Traces and crowd maps go under the id that was watched, so the two audiences teach separate maps.

One manifest with both codecs was rejected on paper: every index, pack path and cache key would gain a codec, and older nodes could not carry the H.264 half.


