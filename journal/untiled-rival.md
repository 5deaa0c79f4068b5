# The rival is one untiled stream

**The problem.** On real video we published that the strongest rival needs 1.8 times our link. But that rival has our tiles, and so our key frame in every tile every second, our lack of B frames, and our base layer.
A service would send one plain stream. Two independent model studies measured that with scripts of their own: one had us at 0.78 to 0.97 of its link, and the other had us lose on three films of four. The project could reproduce neither.

**The result.** At 4K we need 0.90 of the plain stream's link and at 8K 0.79, and on most films more than all of it to match its worst 1% of frames. That was [release 0.6.1](#release-061-film-by-film), and [the manual](../docs/results/quality.md#against-an-untiled-stream) has today's. Any remedy is now to be judged by that figure.

## The films

No camera's master could be had. These public films state no licence for their footage, so the project holds no frame of them.

| Use | Film | On GitHub |
|---|---|---|
| Tuning | drive | `flimshaw/Valiant360`, `build/overpass-clip.mp4` (MIT) |
| Tuning | church | `audiospace-360v2sa/AudioSpace-360V2SA.github.io` at `cffd8307`, `videos_gt/CBMUhxJC6TU_30.webm` |
| Measuring | choir | the same, `fl-rc2-fb4Y_92.webm` |
| Measuring | parade | the same, `aieThfuvmtY_274.webm` |
| Measuring | orchestra | the same, `V_To4k9AJXc_20.webm` |
| Measuring | fireworks | the same, `9X2wM6HD_og_943.webm` |
| Measuring | club, a flat shot of moving beams | `LucasLombardo/drum-machine`, `src/assets/concert.mp4` |

The spheres are about 1,920 pixels wide, and an enlarged one is soft and easy. So each film is a mosaic that fills 3840 x 1920 or 7680 x 3840:

1. Scale a sphere to 2:1 at its own width, and leave the flat film at 1280 x 720. Number the frames at 30 a second.
2. Take enough copies to cover the frame: 2 x 2 or 4 x 4, and 3 x 3 of the club. Each has 240 frames, or 120 of the drive, and their first frames are spread evenly over what the source has to spare.
3. Counting copies from 0 by rows, mirror those with bit 0 of their number set, reverse those with bit 1 in time, and turn those with bit 2 upside down.
4. Stack and crop them, keep the sound as stereo, and encode with x264 `-preset veryfast -crf 12`. That file is the master of both sides.

A mosaic has no poles, and its detail is spread evenly, so a head finds something hard wherever it looks. The choir's source has only 852 rows, which is probably why a narrower stream wins there.

## Tuning the rival

This is `worst5_db` for 40 concert heads on the two tuning films, by an independent scorer in numpy, with two passes at 4.55 Mbps and a GOP of 4 s. Each row is one encoding. The rates came within 3%, but for the drive with x264's own tuning, which took 5.5% more.

| x264 | church | drive | Core-seconds, church |
|---|---|---|---|
| `medium`, its own tuning | 38.71 | 33.61 | 53 |
| `medium`, for PSNR | 39.30 | 35.48 | 45 |
| the same, with a GOP of 1 s | 34.67 | 35.34 | 39 |
| the same, with `qcomp` 0.8 | 39.07 | 35.43 | 49 |
| the same, with 8 B frames placed by trellis | 39.48 | 35.51 | 69 |
| **`slow`, for PSNR** | **39.42** | **35.81** | 55 |
| the same, with up to 8 B frames | 39.42 | 35.82 | 53 |
| the same, placed by trellis | 39.60 | 35.88 | 85 |
| `veryslow`, for PSNR | 39.71 | 36.53 | 173 |

`slow` is where the curve bends, and a search takes four encodings or more. **`veryslow` would probably take most of our lead on the choir and the orchestra.** It costs less CPU than our own `publish`, which took 260 core-seconds for the church, so a service could afford it.
The GOP's row shows where our own bytes go: with a fixed camera, a key frame every second costs 4.6 dB, and with a moving one 0.1.

AV1's rival has our tiles' preset, and was not tuned.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How to hit the rate | Encode at even rate factors until two lie around it, and interpolate each cell's score in the logarithm of the rate. The cache then serves other links too | Two passes missed by up to 5.5%, which is half of what we claim, and ffmpeg 5.1 has none for SVT-AV1 |
| The rate | 93% of a viewer's share, as a site sells, less the sound | With only framing taken off it would have 2.5% more |
| The width | Eighths, downwards until the worst 5% stops rising, for the scored heads | A fixed width. The best was 3,360 for three of ten 4K cases, and differs by heads |
| Its viewers | Scored from their traces, with no stall | Simulating it, which could only lower it |
| SSIM | ffmpeg's filter on each cell, in the same run as PSNR | A place in the index, which would change the format. A scorer of our own |
| The new measures | Only in `compare`, from a listener to each viewer's frames | In every report, which would cost real crowds a third table look-up for each frame |
| A film in the simulator | A table of sizes and errors, repeated in memory | As before, a show of the whole length on disk for each title: 1 GB a minute, and a new encoding for each of seven recorded videos |

## Checks

| Of | Against | Difference |
|---|---|---|
| Each cell's PSNR of a stream of the drive | numpy | at most 0.004 dB |
| Each cell's SSIM in its first second | numpy | at most 0.0000002 |
| The mean of all cells | ffmpeg on whole frames | 37.1637 against 37.1639 dB; SSIM 0.97759 against 0.97763 |
| `worst5_db`, and the same by solid angle | The independent scorer, on the nearest stream | 36.20 against 36.14, and 35.86 against 35.74. Its seconds are the film's, and ours straddle two |
| Every tile's PSNR, decoded anew | The show's index | Under 0.05 dB. `compare` checks this each time, so both sides are held to the same frames |

**ffmpeg 5.1's SSIM is wrong at some widths.** The test's cells of 16 pixels differed from a crop of the same place. With SSE4, a plane of 8 or 24 pixels gave other values than the plain code, and at 8 the same value for U and V.
Cells of 320 and 640 pixels agree with the plain code. The measuring run now turns that path off. The first guess had been windows that span two cells.

A model looked at one frame each of the orchestra and the club, enlarged. The stream and level 3 both lose the wood's and the seats' texture, and could hardly be told apart. The base layer is plainly worse than both: faces and bows smear.

The figures were taken before this release's changes to the player and the cache. Repeated after them, the choir with concert heads scored 42.06 for 42.07, and 39.53 for 39.70 in its worst frames.
The first 8K film gave 0.70, and the second 0.91, so the guess that tiles always do far better at 8K was wrong: there the choir's best stream is only 4,800 wide. An 8K mosaic of the fireworks was begun, and stopped for lack of CPU before it had any score.

## What is still flattered

- The stream: its sources were already compressed, it pays nothing for its buffer, and its worst frames are scored by their second's mean, though its B frames are coarser than its key frames.
- The tiles: seams and pulses at key frames are not scored, decoders have no limit, and playheads are spread, which is 0.3 to 0.5 dB easier than aligned.

## Measuring a remedy

A change to the auction or the predictor needs only the simulations. For a change to the encoding, write the film's table from a prototype, and give it as `tiles`. A table cannot say that a tile needs an anchor, or that a base layer needs the seconds before it.

## Release 0.6.1, film by film

Each figure is the mean of seeds 1001 and 1002. Both sides had sound of 96 kb/s, so the stream had 4.55 Mbps of picture.

| Film | Heads | The stream's width | `worst5_db`, untiled | `worst5_db`, `lumen` | Share of the link that matches |
|---|---|---|---|---|---|
| Choir | concert | 3,360 | 41.58 | 42.07 | 0.93 |
| Choir | recorded | 3,360 | 41.58 | 41.87 | 0.96 |
| Parade | concert | 3,840 | 41.33 | 42.48 | 0.84 |
| Parade | recorded | 3,360 | 40.99 | 41.59 | 0.92 |
| Orchestra | concert | 3,840 | 40.35 | 41.08 | 0.91 |
| Orchestra | recorded | 3,840 | 40.23 | 40.52 | 0.96 |
| Fireworks | concert | 3,840 | 45.91 | 47.77 | 0.78 |
| Fireworks | recorded | 3,840 | 45.84 | 46.87 | 0.86 |
| Club | concert | 3,840 | 44.90 | 45.75 | 0.89 |
| Club | recorded | 3,840 | 44.77 | 45.33 | 0.93 |
| Choir, 8K | concert | 4,800 | 34.53 | 35.28 | 0.91 |
| Choir, 8K | recorded | 4,800 | 34.48 | 35.34 | 0.89 |
| Parade, 8K | concert | 6,720 | 35.36 | 37.56 | 0.70 |
| Parade, 8K | recorded | 6,720 | 35.21 | 37.78 | 0.67 |

These are the [other measures](../docs/reference/measures.md#other-measures-of-the-picture), on the same link. In its worst frames `lumen` mostly loses.

| Film | Heads | Solid angle, untiled | Solid angle, `lumen` | Worst 1%, untiled | Worst 1%, `lumen` | SSIM of the worst 5%, untiled | SSIM of the worst 5%, `lumen` |
|---|---|---|---|---|---|---|---|
| Choir | concert | 41.47 | 42.15 | 41.33 | 39.70 | 0.9847 | 0.9871 |
| Choir | recorded | 41.52 | 42.13 | 41.20 | 39.84 | 0.9848 | 0.9869 |
| Parade | concert | 41.34 | 42.66 | 40.94 | 40.29 | 0.9869 | 0.9892 |
| Parade | recorded | 40.98 | 41.91 | 40.15 | 39.56 | 0.9860 | 0.9876 |
| Orchestra | concert | 40.37 | 41.41 | 40.03 | 38.34 | 0.9835 | 0.9854 |
| Orchestra | recorded | 40.21 | 40.92 | 39.66 | 38.30 | 0.9832 | 0.9841 |
| Fireworks | concert | 45.81 | 47.89 | 45.31 | 45.92 | 0.9901 | 0.9931 |
| Fireworks | recorded | 45.84 | 47.13 | 45.20 | 45.35 | 0.9903 | 0.9922 |
| Club | concert | 44.92 | 45.87 | 44.61 | 43.80 | 0.9868 | 0.9881 |
| Club | recorded | 44.82 | 45.44 | 44.55 | 43.72 | 0.9866 | 0.9874 |
| Choir, 8K | concert | 34.48 | 35.38 | 34.32 | 32.79 | 0.9535 | 0.9590 |
| Choir, 8K | recorded | 34.48 | 35.43 | 34.29 | 33.18 | 0.9528 | 0.9602 |
| Parade, 8K | concert | 35.10 | 37.58 | 35.00 | 35.51 | 0.9638 | 0.9754 |
| Parade, 8K | recorded | 34.85 | 37.53 | 34.94 | 35.96 | 0.9640 | 0.9760 |

These are the geometric means of the share of the link that matches, in each measure.

| Films | `worst5_db` | Solid angle | Worst 1% of frames | `mean_db` | SSIM of the worst 5% |
|---|---|---|---|---|---|
| 4K | 0.90 | 0.87 | 1.12 | 0.84 | 0.87 |
| 8K | 0.79 | 0.77 | 1.06 | 0.74 | 0.78 |
| All | 0.86 | 0.84 | 1.10 | 0.81 | 0.85 |
