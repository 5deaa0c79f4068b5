# B frames in turns

**Problem.** A plain untiled stream did nearly as well as our tiles on real films, [on 0.86 of the link](untiled-rival.md). It had B frames and a slow preset. Tiles had neither, since they [take turns](three-decoders.md) in a decoder that keeps 16 reference pictures, one for each tile, and a B frame needs two or three.

## Turns of a group

A tile needs several references only inside a group of B frames. So a turn became a whole group: the tile whose turn it is has three references, and 13 others keep one each. Two decoders then carry 28 tiles, which is the most that a view has.

The joined stream counts its pictures in *decoding* order, and every frame names its references outright. So no decoder holds a picture back, and the player puts them in order by their times. That rules out what depends on the true distance between pictures: temporal prediction of motion, and implicit weights.
We expected that to cost something. With four references, all weights and x264's own choice of motion prediction, the tiles below needed the same bytes: 1.290 times fewer than before, against 1.291.

| Design | Verdict |
|---|---|
| Every tile keeps three references | 5 tiles in a decoder. Not built |
| Every B frame is made a reference, so that the stream needs no counter of order | Works for groups of four only, by counting. Not built |
| The player reads each tile's order from its headers, so that x264 may choose the groups | Its choice needed more bytes, and a simulation has no headers |
| **Groups of a fixed length, which the manifest names** | Kept. The packager reads every header with the players' parser, and refuses an x264 that orders frames otherwise |

One rewriter carries tiles with and without B frames. The page had a twin of it and of the schedule in JavaScript, 340 lines. Its worker now loads the Java classes, compiled to a second script of 67 kB.

## The encoder

Each row is twelve tile-seconds of 320 pixels from each tuning film (the drive, the church, the busker and the band), encoded at four rate factors. Tiles were combined at equal slopes, as the auction buys them.
A figure is how many times fewer bytes than 0.6.1 gave the same mean error, as a geometric mean over the films and over 20, 10 and 5 kB a tile. SSIM has chroma. The times are core-seconds for 360 frames on a busy machine, and vary by a tenth. 0.6.1 took 0.72.

| x264 `medium`, one reference | At equal PSNR | At equal SSIM | Time |
|---|---|---|---|
| Groups of four | 1.220 | 1.262 | 0.76 |
| with `trellis=2` | 1.237 | 1.283 | 0.84 |
| and `subme=8` | 1.261 | 1.296 | 1.07 |
| and `subme=9` | 1.271 | 1.307 | 1.15 |
| and `subme=10` | 1.291 | 1.329 | 1.30 |
| and `subme=11` | 1.293 | 1.326 | 2.49 |
| `subme=10`, with `aq-strength=0.2` | 1.296 | 1.365 | 1.34 |
| with `aq-strength=0.3` and `ipratio=1.2` | 1.296 | 1.358 | 1.21 |
| **The same with `subme=8`, for levels 1 to 3** | **1.267** | **1.330** | 0.93 |
| **With `subme=1` and no trellis, for levels 4 and 5** | 1.031 | 1.141 | 0.36 |

These were each tried by themselves, against one of those rows. The figures are the change in bytes at equal PSNR.

| Change | Bytes |
|---|---|
| No B frames | +9.3% |
| Fixed quantizers for each type of frame, in place of `mbtree` | +5.3% |
| Groups of 3, 5, 6 and 8 | +1.3, +0.3, +0.6 and +1.5% |
| Groups of up to 8, as x264 chooses | +0.8% |
| Weighted P frames, which we expected to follow stage lights | +0.1% |
| A stronger `mbtree` (`qcomp=0.5`) | +0.5% |
| `ipratio` of 1.0 and 1.8, in place of 1.4 | +0.6 and +1.4% |
| Deblocking of -1 and +1 | +0.3% each |
| No decimation and no early skips | +1.2% |
| The other two CABAC tables | +0.6 and +0.3% |
| A temporal filter first (`atadenoise`, `hqdn3d`) | 0.0 and +0.9% |
| The widest search (`umh`), and the narrowest (`dia`) | -0.4 and +0.1% |
| No chroma in the search, or all partitions | 0.0% |

The rows for no B frames, fixed quantizers, groups of 6 and more, weights, decimation and deblocking of +1 used three rate factors, whose range cut off the films' ends.
All these films were compressed before, so they have little noise for a filter to take, and only the band has stage lights.

**The frames' wrapping.** A chunk's length and a start code took 8 bytes a frame, and many B frames have hardly more. A short length in their place saves about 200 bytes a tile, or 2% of 10 kB. The tables leave that out.

**Time.** `subme=10` was landed first, in the belief that quick upper levels and [x264's own PSNR](film-ladder.md) would pay for it. They did not: the tiles of two seconds of the choir took 60.2 core-seconds, against 43.9 for 0.6.1 with its measuring.
With `subme=8` and `subme=1` they took 50.1 against 49.2, and the whole publish 92.9 against 91.3. Each is one run, with old and new side by side. That gives away 2.4% of the bytes. Commit 007df7a4 has the slower settings.

The trellis takes time for each byte, and a small film has many for each pixel. Six seconds of a noisy pattern, 768 pixels wide, took 62 core-seconds against 49. So a level is encoded quickly if it may take over half a byte a second for each pixel, and that film now takes 37. Under 2,688 pixels, that gives up most of the gain at some or all levels.
A first rule, to be quick where a full site can afford the top level, did not catch that film.

## Slow decoders

We expected groups to hurt a slow decoder, since all tiles need their next four frames at the same moment. They help, since a tile that comes in mid-second leaves out the B frames of its past, and catches up in a quarter of the frames.
These are `worst5_db` of 50 simulated viewers of the drive for 40 s, with seed 501. All have 0.6.1's bytes and errors, so only the turns differ.

| Turns | 960 frames a second | 100,000 |
|---|---|---|
| Single frames, 16 tiles in a decoder | 39.05 | 39.88 |
| Groups, with every frame decoded | 38.61 | |
| **Groups, without the B frames of the past** | **39.74** | 39.91 |
| The same, decoding 250 ms ahead in place of 150 | 39.72 | |
| The same, with 100 ms urgent in place of 60 | 39.72 | |

The simulated decoders run the player's schedule, and charge a B frame as much as any other.

## By itself, on other films

The five held-out 4K films were published with the new encoder. Their levels differ from 0.6.1's, so each tile's bytes were interpolated to the PSNR that it had at each of 0.6.1's levels. These are how many times fewer bytes that takes, with the new wrapping.

| Film | Level 2, about 12 kB | Level 3, about 27 kB | Level 4 | Level 5 |
|---|---|---|---|---|
| Choir | 1.32 | 1.21 | 1.00 | 0.98 |
| Parade | 1.37 | 1.19 | 1.01 | 0.94 |
| Orchestra | 1.28 | 1.17 | 0.98 | 0.96 |
| Fireworks | 1.48 | 1.21 | 1.03 | 0.97 |
| Club | 1.69 | 1.52 | 1.14 | 1.11 |

So the quick upper levels gain nothing. Half or more of level 5 lies outside the new levels' range, and is extrapolated. So would most of level 1, which was given each tile's gain at level 2.

`lumen compare` then played 0.6.1's show, and the same with those bytes and with turns in groups. Both have 0.6.1's base layer and levels, and the same auction. Each is one seed of 100 viewers with the concert's heads and **decoders of 960 frames a second**, so it has the gain of catching up too.

| Film | `worst5_db` before | With B frames | Link that matches untiled, before | With B frames |
|---|---|---|---|---|
| Choir | 41.26 | 43.79 | 1.05 | 0.77 |
| Parade | 42.07 | 43.99 | 0.87 | 0.71 |
| Orchestra | 40.16 | 42.36 | 1.02 | 0.79 |
| Fireworks | 47.00 | 48.42 | 0.81 | 0.64 |
| Club | 44.83 | 47.32 | 1.00 | 0.67 |
| Geometric mean | | | 0.95 | 0.71 |

The worst 1% of frames rose by 3.0 to 4.5 dB. Recorded heads and 8K were not measured by themselves.
The rival keeps x264's `slow`. The settings that we added to that, `aq-strength` and `ipratio`, gave tiles 0.5% at equal PSNR and 2.6% at equal SSIM, and might give it as much.

## A hardware decoder

The joined streams went through NVIDIA's decoder (NVDEC of an H200, driver 580.178), frame by frame through its own parser. Slots took turns at random, and some tiles were given up half-way. Each picture was compared with ffmpeg's of the tile alone.

| Stream | Identical pictures | Most held back |
|---|---|---|
| 0.6.1's rewriter and tiles, 320 pixels | 3,000 of 3,000 | 0 |
| The same, 640 pixels | 3,000 of 3,000 | 0 |
| B frames in groups, 320 pixels | 3,000 of 3,000 | 0 |
| The same, 640 pixels | 3,000 of 3,000 | 0 |
| The same, 64 pixels, long enough for its counters to wrap around | 135,000 of 135,000 | 0 |

That is one maker's decoder. No phone's or headset's has been tried.

## Older players

A player of 0.6 takes an unknown manifest for a site's fault, and would try other sites for ever. So a player names the ability `video3`, and a site gives any other a goodbye that says to update.
A twin for older players would double a film's storage and encoding for all. An operator who has such players publishes with `--for-old-players` until they are gone.

**Tests.** `TileTurnsTest` compares every pixel through ffmpeg, `HeadsetDecodersIT` through the Java player and `BrowserVideoIT` in Chromium. `DecodeScheduleTest` has the order and the frames that are left out.
