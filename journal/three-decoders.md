# A view through three decoders

**Problem.** Each sharp tile was a stream with a decoder of its own: 17 at rest and 28 in a turn. The Snapdragon 865, of Quest 2's family, lists 16 decoders and 960 frames a second in all
(`media_codecs_kona.xml` in LineageOS). So no headset was likely to play a real show through the Java library. The shows that are already published had to play too, so the cure had to be in the player.

## Two designs

- **A pool.** Each decoder takes a whole tile, then the next. The bytes are untouched and any codec will do. But a view's last tile has its first frame only after 700 others, and its decoded second must be kept.
- **Turns.** H.264 keeps up to 16 reference pictures, and our tiles use one each. With their slice headers rewritten, 16 tiles are one valid stream, and advance frame by frame.

A true merge into one picture needs motion-constrained tiles, and so a patched encoder and new shows. It was not built.

Both designs turned out to be one schedule. A tile holds a *slot* from its first frame to its last, and when none is free, the tile nearest its end is decoded ahead. A pool has one slot in each decoder, and turns have 16.
The same rule serves a view that has more tiles than slots. So the pool below is `DecodeSchedule` with one slot.

### In the simulator

`SimulatedDecoders` runs the player's schedule on an engine that takes the same time for every frame, adds 30 ms, and scores only the pictures that were ready. These are `worst5_db` for 60 viewers and 60 s of
the reference show, with spread playheads and seed 502. A full site has 5 Mbps for each viewer, and the idle one eight times that. With no limit on decoders they score 36.64 and 43.90.

| Decoders | Frames a second | Full site, turns | Full site, pool | Idle site, turns | Idle site, pool |
|---|---|---|---|---|---|
| 3 | 4,000 | 36.63 | 36.55 | 43.85 | 43.85 |
| 3 | 1,920 | 36.63 | 36.14 | 43.75 | 43.19 |
| 3 | 960 | 36.20 | 34.19 | 41.94 | 38.48 |
| 3 | 600 | 34.67 | 32.18 | 37.18 | 34.03 |
| 2 | 960 | 36.13 | | 41.61 | |
| 16 | 960 | | 33.89 | | 37.16 |

On a headset's budget the pool loses 2 dB. A full site sends each tile as late as it can, so the pool starts every second 700 frames behind. The guess that more decoders would help it was wrong: the frames are the limit.

### In Chromium

A throw-away script turned the view by 60 degrees every 1.37 s, for 33 s, over a 4K mosaic of the [footage](real-video.md), from a site with a link of 8 Mbps. Chromium 156 had no GPU and a window of 286 x 240.
It shared four cores with the cluster, on a machine that was busy with other work. The three designs ran alternately, three times each, and all drew 30 frames a second.
A turn is sharp when sharp tiles fill 95% of the view. A tile's delay runs from its last byte to its first drawn frame, for about 170 tiles that came in mid-segment.

| Design | Turn, median ms | Turn, p90 ms | Tile, median ms | Tile, p95 ms |
|---|---|---|---|---|
| A decoder for each tile (0.5.0) | 236 to 256 | 267 to 306 | 25 to 29 | 46 to 62 |
| Turns, in three decoders | 212 to 224 | 286 to 305 | 20 to 24 | 31 to 40 |
| A pool of three | 232 to 244 | 286 to 314 | 22 to 27 | 39 to 56 |

The limit was 50 ms later than before, and turns are about 25 ms sooner, probably since no decoder has to be opened. In software, which is fast, the pool would have done.
The scorer keeps its 40 ms, which is now the worst run's p95. The earlier median of 38 ms was taken in a larger window, so lowering it would have claimed a gain that came from the set-up.

**Chosen: turns,** for their 2 dB on the devices that matter. The price is 200 to 300 lines of header rewriting in each player, and a stream with 16 references that no hardware decoder has been given yet.
If one fails on it, the pool is the way out.

## The schedule and the bids

Each change was tried by itself at 960 frames a second, on seed 501. The figures are changes in `worst5_db`.

| Change | Full site | Idle site | Kept |
|---|---|---|---|
| Rank a tile by its share times the part of its remaining frames that will be shown, and not by its share alone | +0.12 | +0.30 | yes |
| Never replace a tile that has begun with a sharper one | -0.32 | -0.12 | no |
| Decode no tile with a share under 0.002 | -0.05 | -0.43 | no |
| Treat 30 ms as urgent, not 60 | -2.16 | -5.46 | no |
| Treat 100 ms as urgent | -0.06 | | no |
| Leave 30% of the frames for catching up, not 20% | -0.03 | -0.14 | no |
| Leave 5% | 0.00 | -0.08 | no |
| No limit on bids | +0.02 | -0.17 | no |

The limit on bids saves the link, and does little for the viewer's own picture. At 600 frames a second and an idle site it even costs 0.8 dB of the mean, since tiles beyond it would have filled spare moments.
On a device of 240 frames a second, 72% of the sharp bytes were never seen without it, and 30% with it; a fast device at that idle site wastes 22%. Its first version wasted 40%, since
tiles of nearly equal shares took each other's place from bid to bid, and all were bought. Now a tile of the last bid counts double. Four times gained nothing more.

A browser does not say how fast it decodes. Assuming a headset's 960 would have left a desktop with 12 tiles of a film of 60 frames. So the page measures the frames that its decoders take while others wait, and uses the best of ten seconds.

## What the platforms promise

- Android's `MediaCodec` documentation allows a change of size in mid-stream only with adaptive playback onto a `Surface`, and wants a flush before data that is not adjacent. So each decoder keeps one size,
  and gets one unbroken stream with rising timestamps, across seeks too. An 8K show has two sizes, and one decoder for each, even if that leaves one idle.
- WebCodecs wants an IDR frame with its parameter sets for a key chunk. Only a stream's first frame is one; a tile's first frame becomes a plain I picture.
- Short-term references are used, since long-term ones failed in OpenH264 in an early trial. `frame_num` has 16 bits, and a stream restarts if a slot has been idle for all of its range.
