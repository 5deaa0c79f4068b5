# A ladder for each film

**The problem.** A film's levels cost what the synthetic show's do: 3, 7, 16, 36 and 80 Mbps for the sphere, about 5 dB apart. In a simulated full site, 89% of the tiles sold were of levels 2 and 3, and one in 10,000 of level 4. Our films spread their detail evenly, which hid a worse fault: where the detail is all on a stage, a view costs most of the sphere's bytes, and the lowest level was already more than half a share can buy.

**The decision.** Levels 1 to 3 are set by the cost of the dearest view, and lie a factor of 1.8 apart. Level 5 is as before, and level 4 lies halfway to it.

## Choosing the rates

Every tile of the church and the drive was encoded at five rate factors, with x264 `medium` and three B frames, and other levels were interpolated. A model then bought tiles ideally for 588 recorded viewer-seconds, so that all get one quality. The tables give its loss in dB against a ladder of 16 levels, for what a viewer spends. The simulator buys about 0.77 as well, so half a share is the column 170, and a whole one 395.

| A view at the lower levels, kB/s | 130 kB/s | 170 | 250 | 395 | 830 |
|---|---|---|---|---|---|
| The earlier ladder | 0.59 | 0.42 | 0.43 | 0.41 | 0.23 |
| 130, 250, 480 | 0.26 | 0.21 | 0.27 | 0.30 | 0.36 |
| 160, 300, 560 | 0.29 | 0.23 | 0.27 | 0.22 | 0.25 |
| 190, 350, 650 | 0.30 | 0.28 | 0.20 | 0.18 | 0.17 |
| 140, 290, 600 | 0.42 | 0.28 | 0.39 | 0.24 | 0.22 |
| 150, 270, 480, 850, and no level between | 0.23 | 0.17 | 0.20 | 0.19 | 0.53 |
| 160, 300, 560, with coarser rows toward the poles | 0.31 | 0.18 | 0.29 | 0.23 | 0.30 |

For a *stage*, all but 16 tiles of the same tables were given a twelfth of their bytes and 8 dB more.

| A view at the lower levels, kB/s | 130 kB/s | 170 | 250 | 395 |
|---|---|---|---|---|
| The earlier ladder | 3.35 | 1.19 | 0.34 | 0.11 |
| 130, 250, 480 | 0.26 | 0.28 | 0.24 | 0.12 |
| 160, 300, 560 | 0.40 | 0.25 | 0.29 | 0.10 |
| 190, 350, 650 | 0.47 | 0.37 | 0.26 | 0.10 |

So on even films no ladder can gain over 0.4 dB, and this one takes half of that. A fourth close level gains 0.05 dB more, and costs a site with room 0.3. Levels for each tile, at equal slopes by solid angle, gain nothing: one rate factor is already nearly one slope, and the auction chooses each tile's level by its share of the view.

The simulator then played such tables for 100 viewers with recorded heads, for 40 s, with the auction of 0.6.1. This is the ladder's gain by itself, in `worst5_db`; each cell is one pair of runs.

| Film | Half the link | The whole link | 2.5 times the link |
|---|---|---|---|
| Church | +0.29 | +0.14 | -0.22 |
| Drive | +0.38 | +0.14 | -0.06 |
| Busker | +0.41 | +0.03 | |
| Church as a stage | -0.08 | +0.04 | |

That is about 5% of half the link. The stage's row was a surprise, and with credit by difficulty it was still -0.02 dB. Recorded heads seldom face that stage. Concert heads do, and gained 1.02 dB on half the link, from 37.77 to 38.79.

The trials use the encoder's quick settings, and levels 1 to 3 its thorough ones, which came later. So those levels cost about a sixth less than the rates here, and level 4 is 2.3 to 2.9 times level 3, about 4 to 5 dB above it.

## One size of tile

From 5,760 pixels on, levels 1 and 2 had half the width. This is the PSNR of 12 tiles of each of two 8K mosaics, for a rate of the whole sphere.

| Film | Width | 450 kB/s | 800 | 1,500 |
|---|---|---|---|---|
| Church | 7,680 | 26.9 | 29.7 | 33.1 |
| | 5,760 | | 29.8 | 32.5 |
| | 3,840 | 27.4 | 29.1 | 30.4 |
| Busker | 7,680 | 29.7 | 32.9 | 36.4 |
| | 5,760 | 30.7 | 33.6 | 36.7 |
| | 3,840 | 31.3 | 33.4 | 35.4 |

A smaller level 1 would gain up to 1.6 dB on its own tiles. But a headset's two tile decoders then have one size each, and a view needs both. With three decoders and one table of tiles, two sizes scored 38.47 dB against 39.36 on a whole share, and 35.10 against 35.31 on half. So H.264 keeps one size. AV1 keeps its halves, for its encoder's time.

## The encoder's own PSNR

Decoding each tile again for its PSNR added 20 to 28% to its encoding. x264 logs each frame's error, but up to 0.2 dB too low, since it does not deblock a B frame that nothing refers to. Its switch for that cannot be set through ffmpeg. Asking it to write its pictures to a file has the same effect, and then every figure equals the decoder's. It refuses `/dev/null`, so a row's encoders share one scratch file.
Writing it takes back about half of the saving: for one second of the church, the rows took 17.8 core-seconds in place of 20.2, and the show's id was the same.
AV1 and scaled levels are still decoded.

## Sound

Opus at 96 kb/s is a rate for background listening. The default is now 160, which nobody here has listened to: it is a judgement. It takes 8 kB/s more, which is 1.4% of a share and 2.9% of half a share. The untiled rival pays the same.

## With the other remedies

On the five held-out 4K films, the share of the link that matches an untiled stream fell from 0.90 to 0.55; [the manual](../docs/results/quality.md#against-an-untiled-stream) has each. The goal of 0.5 is missed, and [the ledger](link-ledger.md) says what is left. These are steps on the way, in one run each.

| Share of the link that matches | Drive, concert heads | Choir, concert heads | Parade, concert heads |
|---|---|---|---|
| Release 0.6.1 | 0.68 | 0.93 | 0.84 |
| Credit by difficulty, early tiles, B frames, this ladder and better sound | 0.57 | | |
| And a base layer in GOPs, of 106 to 110 kB a second with its sound | 0.52, modelled | 0.65 | 0.59 |
| And that base layer at 63 to 65 kB a second | 0.43, modelled | 0.62 | 0.53 |

The last row of the choir and the parade also has a quicker tile encoder, which costs about 2% of the tiles' bytes. The smaller base layer was chosen on tables of the drive and the church, but the parade's 0.59 had been seen by then.
It is a trade. With decoders of 960 frames a second, the drive's worst 1% of frames had 37.6 dB with the larger base layer, 36.0 with the smaller, and 33.6 in 0.6.1.

**The pictures.** A model looked at one frame of the orchestra, four tiles wide. Level 2, which half a share buys, could hardly be told from the untiled stream: both smooth the seats and the fingers, and no seam showed. The base layer is plainly poor. The conductor's face is a smear, and far players vanish.

**Publishing is not cheaper.** The encoder's own PSNR paid for a slower preset, and the five films took 5% more core-seconds than in 0.6.1, though not side by side. From 5,760 pixels on it will be more, since levels 1 and 2 now have all their pixels. That was not measured.
