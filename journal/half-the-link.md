# The last tenth: a smaller base layer, and what else was tried

**The problem.** Lumen matched an untiled stream on 0.55 of its link, and the goal is 0.5. That is 0.6 dB. [The ledger](link-ledger.md) gave a quarter of the link to the base layer and the sound. `publish` also took 5% more core-seconds than in 0.6.1.

**The decision.** The base layer's picture takes 150 kbps in every film, and is sharpened. Levels 1 to 3 cost about a third more. x264 works harder on key frames, and much less on frames that no other refers to. [The manual](../docs/results/quality.md#against-an-untiled-stream) has the result, which misses the goal.

A setting that an untiled stream could use as well gains nothing against it. So the search was for what only tiles pay: the base layer, a key frame in each second, few levels, and the wrapping of each tile.

All settings were chosen on the church, the busker, the drive and the band. A simulation here is one run of 50 viewers for 60 s on half the link, with the auction of commit 22a0b777a. Differences under 0.05 dB are noise, and 0.06 dB is 1% of the link.

## Where a tile's bytes go

Bytes of a mean tile at level 2, in one second of each film.

| | All | Key frame | 8 P frames | 21 B frames |
|---|---|---|---|---|
| Church | 10,506 | 9,484 | 703 | 319 |
| Busker | 7,895 | 3,562 | 2,721 | 1,614 |
| Drive | 10,227 | 1,519 | 4,828 | 3,879 |

About 185 of them are headers, and a proof adds 224 on the link. The rival has a quarter as many key frames, and that is most of what tiles lose. Only [anchors](link-ledger.md#anchors) touch it. They stay out: no form was found that spares a viewer a new anchor at each change of level.

## The base layer

### Cheaper at the same quality

This is the PSNR for 20 kB a second, in a GOP of 4 s. It is of luma after a bilinear enlargement, with each row weighted by how much recorded heads see of it, and interpolated or extrapolated from two encodings.

| Width | Church | Busker | Drive |
|---|---|---|---|
| 1,920 | 25.83 | 25.95 | 21.10 |
| 1,344 | 25.72 | 26.30 | 22.89 |
| 960 | 25.02 | 26.11 | 24.20 |
| 768 | 24.40 | 25.77 | 24.35 |
| 576 | 23.41 | 25.09 | 24.20 |
| **1,344, sharpened** | **25.92** | **26.50** | 22.75 |
| **960, sharpened** | 25.40 | 26.34 | 24.02 |
| **768, sharpened** | 24.72 | 25.93 | **24.49** |

A bilinear enlargement blurs, and the picture that comes nearest after it is a sharpened one. That gains 0.2 to 0.4 dB, or about a tenth of the bytes, but little or nothing on the drive. The rival is enlarged bicubically, and by much less, so it was not given this.
These were each tried at 960 pixels. None is worth its place.

| Change | dB, the mean of the three |
|---|---|
| Groups of 10 frames, and of 3, in place of 6 | -0.01 and -0.08 |
| A look-ahead of the whole GOP | 0.00 |
| A stronger `mbtree` (`qcomp=0.4`) | 0.00 |
| Adaptive quantizers | 0.00 |
| `subme=10`, `umh` and all partitions | +0.08 |
| `medium` in place of `slow` | -0.06 |
| Deblocking of -1 and +1 | 0.00 and -0.01 |
| A temporal filter first (`hqdn3d`) | +0.01 |
| Sharpening by 1.3 in place of 0.8 | -0.23 |

Half the frame rate was not tried: all frames that nothing refers to take a tenth of the bytes, or a third on the drive. Nor were GOPs of 8 s, whose sound alone is more than a join may wait for. Fewer bytes for the poles is a setting that the rival could use with far more effect.

### Poorer

The ledger had promised 7 to 8% of the link for half the picture's bytes. That holds for the mean, but the worst seconds get less of it, since they are the ones that show some base layer. These are edited tables, with 2.6 dB less for each factor of e.

| The picture's bytes | Church, recorded heads, 960 frames a second | Busker, concert heads, 960 frames a second | Busker, recorded heads, any decoder | `mean_db` of all three | Worst 1% of frames of all three |
|---|---|---|---|---|---|
| As they were: 20 and 39 kB a second | 36.42 | 37.90 | 37.81 | 39.01 | 35.35 |
| Half | 36.46 | 38.01 | 38.16 | 39.33 | 35.04 |
| A quarter | 36.21 | 37.93 | 38.32 | 39.43 | 34.43 |
| Half, at no loss of quality | 36.63 | 38.18 | 38.32 | 39.41 | 35.59 |

So the best size is 10 to 20 kB a second in both films, although it gives them different qualities. That is to be expected: a factor of two in bytes buys about the same dB in any film, and costs the same link only if the bytes are the same. The rule of one quality, from a lone second, became a rate.

It also lets a GOP of 4 s fit in 170 kB with its sound, which [ends the late starts](bugs/mid-gop-start-is-late.md). The price is the picture while registrars are down, which is 1.7 dB poorer on the busker and 3.1 on the drive. `--base-kbps` buys it back.

Trials with the preset `faster` would have halved their time, but gave a noisy film a third of the rate that was asked for.

## The ladder

The guess was that a poorer base layer wants a cheaper level 1, for tiles at the rim. The opposite holds: level 1 fills 3 to 5% of the view, and levels do more near the middle of what is bought. A level's place is given on the earlier ladder, whose steps were a factor of 1.8. These are `worst5_db`.

| Levels 1 to 4 | About half the link, the mean of four runs | The whole link | 2.2 times the link |
|---|---|---|---|
| 1, 2, 3, and halfway to the top | 37.32 | 41.52 | 45.22 |
| 1.3, 2.15, 3, 4 | 37.42 | 41.72 | 44.95 |
| 1.4, 2.4, 3.4, 4.6 | 37.38 | 41.93 | 45.50 |
| 1.3, 2.15, 3, 4.3, lower at the poles and higher at the equator | 37.45 | 41.68 | 45.48 |

In other runs, levels at 0.5, 1.7, 2.5 and 3.3 lost 0.09 dB against 1.3, 2.1, 2.8 and 3.6.

**A wrong first choice.** Levels at 1.3, 2.1 and 3 were taken, and with the smaller base layer had been judged on half the link alone. The first held-out film then showed a loss of 0.5 dB on the whole link, and the busker one of 0.2. Half of the view came from level 4 there, which is three times level 3, and quickly encoded. So the choice was made again, on the tuning films, but that one result of the choir had been seen.

| Levels 1 to 3 | 0.5 to 0.6 of the link, the mean of three runs | The whole link, busker | The whole link, church |
|---|---|---|---|
| 1.3, 2.1, 3 | 38.11 | 41.25 | 40.34 |
| 1.4, 2.4, 3.4 | 38.15 | 41.75 | 40.48 |
| 1.5, 2.55, 3.6 | 38.14 | 41.99 | 40.44 |

They are now at 1.45, 2.5 and 3.55, and level 4 stays halfway to the top.

## x264

The method is that of [the earlier search](b-frames-in-turns.md#the-encoder). x264's *zones* can set the effort for single frames, and a row's frames have known types. Times are against the first row, on a busy machine, and vary by a tenth.

| `subme` of key frames | Of P frames | Of B frames that others refer to | Of the rest | Bytes | Time |
|---|---|---|---|---|---|
| 8 | 8 | 8 | 8 | | 1 |
| 10 | 8 | 8 | 8 | -0.7% | 0.99 |
| 10 | 10 | 8 | 8 | -1.8% | 1.07 |
| **10** | **8** | **8** | **2** | **+0.5%** | **0.85** |
| 10 | 8 | 2 | 2 | +2.1% | 0.80 |
| 10 | 8 | 6 | 6 | +3.6% | 0.93 |

The row in bold was taken, for `publish`'s time. In whole films it took 0.4% fewer bytes on the church, 0.7% more on the busker and 3.5% more on the drive. The rival keeps `slow`, which is 8 throughout with five references, so on balance it still has the better search.

| Change | Bytes at equal PSNR |
|---|---|
| A key frame with 1.3 and 0.8 times its bytes | 0.0 and +0.3% |
| The last nine frames with 0.8 and 1.2 times theirs | +0.4 and +0.6% |
| Flat matrices of 13 and 19 in place of 16, which shift the quantizer against the encoder's lambda: key frames | +1.7 and -0.2% |
| The same for other frames | +1.2 and +0.2% |
| x264's noise reduction | +0.3% |
| A key frame that is the mean of the frames that stay like it | -0.8%, and -3.5% on the church at 12 kB. Not built: x264's PSNR would no longer be against the film |
| The quick levels with `subme=6` and a trellis for key frames | -2.9%, for about 6% more time. Not taken, since a full site hardly sells them |

## Narrower tiles

The rival chooses its width, and takes 4,800 or 6,720 pixels of an 8K film. Our sharp levels all have the film's width, so that any decoder can take any tile. This is how many times fewer bytes the best width from 320 down to 192 pixels would need, for tiles of 320. The column for 8 kB is half a share at 4K, and that for 2.5 kB stands for it at 8K.

| | 8 kB | 4.5 kB | 2.5 kB | 2.5 kB, in a corner of a gray picture of full size |
|---|---|---|---|---|
| Church | 1.00 | 1.01 | 1.06 | 1.00 |
| Busker | 1.04 | 1.11 | 1.18 | 1.05 |
| Band | 1.00 | 1.04 | 1.21 | 1.10 |
| Drive | 1.00 | 1.20 | 1.05 | 0.92 |

The drive hardly gets down to 2.5 kB, so its last two figures are rough. Choosing for each tile adds at most 3%. The last column would keep one size for the decoders, and loses most of the gain. So there is little in it at 4K, and about a tenth of the sharp bytes at 8K. That needs a player whose decoders change size with what it buys.

## Together, on the tuning films

`worst5_db` on half the link, from shows that `publish` made, with the first choice of levels and 160 kbps of base layer.

| Film | Heads | Decoders | Before | After | Worst 1% of frames, before | After |
|---|---|---|---|---|---|---|
| Church | recorded | 960 frames a second | 36.42 | 36.49 | 34.49 | 34.56 |
| Busker | concert | 960 frames a second | 37.90 | 38.03 | 35.17 | 34.75 |
| Busker | recorded | Any | 37.81 | 38.15 | 36.38 | 36.32 |
| Drive | concert | 960 frames a second | 36.74 | 36.91 | 34.04 | 33.22 |
| Drive | recorded | Any | 36.31 | 37.09 | 34.62 | 34.77 |

## On the held-out films

**The goal is missed.** At 4K the share fell from 0.55 to 0.53, and from 0.57 to 0.55 with decoders of 960 frames a second. That includes changes to the player, and one to the auction that was then left out ([the first fill](first-fill.md), whose commit was not kept). Without that one, a sample of the rows puts it at about 0.55, so the gain at the point of matching is small, and this entry has no whole measure of the encoder by itself. The base layer can go no lower: on slow decoders the worst 1% of frames is only 0.25 to 0.5 dB over 0.6.1's in the club and the fireworks, where it was 1.9 to 3.2. Without the auction's change it was already too low: in three of the five rows that were run again, the worst frames were up to 0.45 dB under 0.6.1's. [A change to the player](slow-decoders.md#with-a-poorer-base-layer) later ended that.

**The pictures.** A model looked at one frame of the orchestra, four tiles wide. Level 2 could hardly be told from the untiled stream, and no seam showed. The base layer is poor. Faces are smears and far players vanish, but the hall and the places of people are right, and the sharpening shows no rings.

**Publishing** was meant to cost less than in 0.6.1, and costs about the same. In one run each, the choir took 269 core-seconds against 256, 4 s of 5,760 pixels 264 against 269, and 3 s of the parade at 8K 331 against 360; trial encodings were a sixth of the first. The larger levels took back what the zones had saved. Two other changes alter no byte:

- x264 finishes every picture only if it has a file to write them to, and opens that again for each. The file is now deleted while it runs, which halved a quick encoder's system time and left its PSNR the same.
- A first publish probed and hashed the film again for each earlier encoding, and no longer does. That made no difference that one run of 8 s could show.

Shows of 0.6.1 and of the encoding before this one were damaged, and mended byte for byte.

## The release, measured

The manual's tables had been made with the auction's changes that stayed out, and the films were lost. So all seven were made again [by the same recipe](untiled-rival.md#the-films), published with no options, and compared at commit `543747f15`. [The manual](../docs/results/quality.md#against-an-untiled-stream) has every row. The choir's and the fireworks' eight rows were repeated at `e255be7b3`, after the release's later fixes, and gave exactly the same figures.
The new films stand for the old: the untiled stream's `worst5_db` came within 0.2 dB of the earlier figure in every row.

Release 0.6.1 has no measure of the worst frames. So it was built with commit `82fe0dfb1` picked onto it, which adds that and changes no player or auction, and played the shows that its own `publish` made.

These are the means of the ten rows at 4K, on the whole link, with two seeds each. Each row differs from the one above by the change that it names, and by others that should not touch the picture.

| Code | `worst5_db` | Worst 1% of frames | `worst5_db`, 960 frames a second | Worst 1%, 960 frames a second |
|---|---|---|---|---|
| 0.6.1 | 43.55 | 41.52 | 43.02 | 39.29 |
| `421d16f52`: the new encoding, lots that are due sooner, and credit by difficulty | 45.80 | 42.67 | | |
| `9ab2f28ec`: a charge for bytes alone | | | 45.17 | 39.81 |
| **`543747f15`: decoders follow the coming view** | **45.78** | **42.66** | **45.59** | **42.04** |
| Not in the product: [a newcomer's lot is weighed again](bugs/first-second-is-poor.md) | 46.10 | 43.96 | | |

- **The charge for bytes alone** costs 0.02 dB, since the decoders' change does nothing without a limit. Inflated bids [gain 0.43 dB](hard-pictures.md#in-the-release), where they gained 1.02.
- **Decoding for the coming view** gains 0.42 dB, and 2.2 dB in the worst frames. Before it, three rows of ten were under 0.6.1's worst frames, by up to 0.51 dB. Now all are at least 1.6 dB over.
- The encoder's parts were measured by themselves on the tuning films: [B frames](b-frames-in-turns.md), [the base layer](#the-base-layer) and [the ladder](#the-ladder).

**A wrong guess.** The earlier tables had worst frames about 2 dB higher on still films, and we took that for a regression. But commit `421d16f52` gives the same. A log of each frame put 44% of the worst ones in the viewers' first two segments. Mending that alone brings the 4K rows to within 0.2 dB of the earlier tables, so most of what had been credited to the first fill was probably this.

## What is left

The share is 0.55, and the goal 0.5. Between 0.4 and 0.6 of the link, a factor of e is worth 6.1 dB, so 0.6 dB is missing. Two things show where it is.

- **The worst seconds.** By `mean_db` the share is 0.50. On 0.6 of the link our `worst5_db` lies 1.5 dB under our mean, and the stream's 0.9 under its own. A turn costs tiles something and the stream nothing, and [no constant of the auction](first-fill.md#options) levels that.
- **Still films.** The choir and the orchestra need 0.61 to 0.68 of the link, and the other four films 0.44 to 0.54. Tiles pay for [a key frame in every second](#where-a-tiles-bytes-go), which only anchors would spare.

| | Link saved | Work |
|---|---|---|
| [Anchors](link-ledger.md#anchors) | 40% on the stillest tuning film, and at most 5% on others, simulated | The format, the protocol, the auction and the player |
| [A newcomer's first second](bugs/first-second-is-poor.md) | 2%: from 0.549 to 0.539 at 4K, and less in a longer run | Three lines, and the faults behind two tests of late starts |
| [The first fill](first-fill.md) | About 1%, simulated | The same faults |
| Narrower low levels, at 8K | About 8% there | The player's plan of decoders |
| Leaving out the digests of a proof that the player has seen | 1.4%, computed | The protocol, and state at both ends |
| Leaving out the frames' headers, for the player to write | 1.3%, computed | The format. Every client would have to write H.264 headers |
