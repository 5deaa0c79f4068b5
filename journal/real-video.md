# Real video: the format and the packager

Tiles held no picture. Real ones had to pass through origins, caches and sites unchanged, in a cluster that is upgraded node by node.
The format is in [the manual](../docs/reference/video.md). The footage here is `overpass-clip.mp4` from
[Valiant360](https://github.com/flimshaw/Valiant360) (Charlie Hoey, MIT licence): 4 s at 2048 x 1024. No camera's 4K, HDR or stereo file was at hand, so all of those were made from it or generated.

## Marking a real show

| Option | What release 0.3.0 does with it |
|---|---|
| Manifest version 2 | By its code, a site counts the manifest as wrong bytes from each origin, and a player closes each connection and tries again. Neither is a clear refusal |
| A header in every base layer | It works, but no site or player knows the rates or the format until it has a segment |
| **A line after the title** | It works. Origins, an edge and the sample player of 0.3.0 played a real show of 30 s with no stall and nothing rejected |

The price is that a real show's title has 100 bytes and not 200, and that an old origin lists the line as part of the title.

The base layer is one picture and the sound, cut into 72 equal parts, so the segment head and its proof are as they were. Sound is Opus at a constant
rate. The packager therefore needs no container parser, and one encoder runs through the whole show, so segments join without a click.
Tiles have no padding: 8 pixels around a 4K tile would be 10% more pixels, and clamping the sampler avoids a seam for nothing.

## Budgeting

Sites followed the measured size of the base layer, smoothed over 4 s. A black opening costs little more than its 12,000 bytes of sound, so a site would have admitted ten times too many viewers.
Sites now budget by the manifest's peak. For that to waste little, each base layer is encoded again until it takes 88 to 100% of 150,000 bytes, or is good enough. The footage's took 1.14 to 1.19 Mbps.

## One decoder, not one for each stretch of time

The first plan was one ffmpeg for each few seconds. It was not built. Seeking is not exact in a transport stream or at a variable frame rate, and each process would hold a whole decoded second, which is 2.7 GB at 8K and 60 frames.
Instead one process decodes the film into a file for each row of each second. A job encodes one row at all five levels, then decodes it again to measure it. A film of one second so uses seven cores.

The one decoder is the limit on a large machine. Alone on 16 cores, it takes these times for a second of 4K:

| Source | Seconds |
|---|---|
| H.264 | 0.54 |
| HEVC | 0.58 |
| HEVC, HDR | 1.39 |

For HDR, 16 filter threads in place of 8, a bilinear scaler and an 8-bit table each changed that by under 6%. The cause was not found.

Two things about ffmpeg shaped the code. It counts a transport stream's time from the earliest stream *in use*, so separate runs for picture and sound would each start at 0; each run copies the other's stream to nowhere.
And conda-forge's ffmpeg 9.0 has no `zscale`, which the usual HDR recipe needs, so the packager writes its own table for `lut3d`. The packager's tests pass with 5.1 and 9.0.

## Encoder effort

This is one row of one second of a 4K mosaic of the footage, at five rates. PSNR is interpolated at equal sizes. Decoding and measuring adds 1.1 to 1.5 core-seconds.

| x264 settings | Core-seconds | dB at 100 KB | dB at 500 KB | dB at 2,400 KB |
|---|---|---|---|---|
| `ultrafast`, with CABAC and deblocking | 1.7 | 28.96 | 37.58 | 47.46 |
| `superfast` (commit `6f31c4af`) | 2.9 | 29.84 | 39.19 | 48.90 |
| `superfast`, with `mbtree` | 2.8 | 29.68 | 39.06 | 48.80 |
| `superfast`, with no `weightp` | 2.4 | 29.84 | 39.19 | 48.90 |
| **the same, with `trellis`** | 2.4 | 30.00 | 39.52 | 49.29 |
| `veryfast` | 3.9 | 29.99 | 39.76 | 49.60 |
| `faster` | 5.2 | 30.60 | 40.59 | 50.53 |

`veryfast` was the first guess, and gives at most 0.3 dB for 60% more time. `faster` gives about 1.1 dB, which is worth about a sixth of the bytes, but would take a second of 4K from 27 to about 44 core-seconds.
The base layer uses `faster`: every viewer gets it, and it is a small part of the work.

## Speed and the ladder

Each is one run of `./lumen publish --video` on 16 idle cores of an AMD EPYC machine, at 30 frames a second. The first three seconds or more are encoded twice, to calibrate.

| Film | Length in s | Took in s |
|---|---|---|
| 4K HEVC: the footage turned, enlarged and given grain | 30 | 61 |
| 4K HEVC, HDR | 10 | 32 |
| 8K H.264 | 6 | 53 |

The goal was 4K at real time on 32 cores, and the guess was that twice the first row's cores would just about reach it. It is **missed**: three runs on 32 idle cores took 43.5 to 44.0 s for 30 s of a like film
(the footage looped and enlarged, with grain, as HEVC at 40 Mbps). They used 38 core-seconds for each second, so even with every core busy they would take 36 s. The HDR decoder rules it out for HDR.

The encoder was not tuned on the first film. Its ladder shows that real curves flatten where a synthetic one gains 3 dB a level, and that level 1 is hardly better than the base layer.

| Level | Target in Mbps | Mbps | PSNR in dB |
|---|---|---|---|
| 0 | 1.2 | 1.17 | 34.05 |
| 1 | 3 | 2.95 | 34.88 |
| 2 | 7 | 6.37 | 40.48 |
| 3 | 16 | 14.01 | 44.19 |
| 4 | 36 | 32.01 | 45.98 |
| 5 | 80 | 73.65 | 47.55 |

A film of 25 s that was stopped by SIGINT, then by SIGKILL, and then finished on 16 cores had the same id as in one run on 3 cores. Other processors were not tried.
At first only an interrupt kept the draft, so a full disk near the end would have cost all the encoding. Now any failure keeps a video's segments.

## The delay of a tile in mid-segment

Such a tile is decoded from its first frame, so the guess was that the delay grows through the segment. The first scorer (commit `60a27e31`) added 2.5 ms for each frame to the player's 30 ms.
In the browser viewer, with no GPU, the time from a 4K tile's last byte to a drawn frame turned out flat: a median of 38 ms and a p95 of 55, over 51 tiles. The median was 37 ms both in a segment's first third and in its last.
So a real tile now takes a fixed 40 ms. The choice matters little to `worst5_db`, here the mean of seeds 1001 and 1002 with aligned playheads. Other changes also lie between the two runs.

| Film | Growing delay | 40 ms |
|---|---|---|
| Footage | 42.20 | 42.25 |
| Mosaic | 38.72 | 38.79 |

The mosaic is `[0:v]split=4[a][b][c][d];[b]hflip[B];[c]reverse[C];[d]reverse,hflip[D];[a][B][C][D]xstack=4:layout=0_0|w0_0|0_h0|w0_h0,crop=3840:1920` as ffmpeg's `-filter_complex`, encoded with `-preset veryfast -crf 16`.

## A rival that assumed a synthetic ladder

The first comparison had `dragonfly` at 33.99 dB on the mosaic with aligned playheads, needing over three times the link to match. Much of that was our own version of its planner, which gave a tile up once one level did not pay.
On a real ladder level 1 often does not pay while level 2 does. Trying every level gives 35.17 dB and 1.80 times, and moves the synthetic results by 0.02 dB at most. The other rivals were not compared on real video.

## The footage through a crash

40 s of the looped footage were played in Chromium on a running cluster, once in each codec, with the probe of `Av1ShowIT`. The playing site was killed after 1,500 pictures of tiles.
Both plays moved once and had no stall, and opened three decoders in all. Each of 6,075 pictures in H.264, and 6,588 in AV1, equalled its tile decoded alone.

With 0.5.0's x264, `lumen` scored 42.25 and 42.77 on the footage (aligned and spread) against `dragonfly`'s 38.79, and 38.79 and 39.30 on the mosaic against 35.17 and 35.15.
