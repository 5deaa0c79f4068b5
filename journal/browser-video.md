# Real video in the browser

**Problem.** The page checked tiles and threw their bytes away. It had to show a base picture and up to about forty tiles as one sphere,
with sound in step, on devices from a phone to a headset, and under a test that has no GPU.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which frame is shown | The latest that is due and that the base layer has. A tile that lacks that very frame is left out | Each tile's latest: a late decoder would tear the picture. Waiting for all: one late tile would stop it |
| How frames reach WebGL | `copyTo`, and two one-channel textures with a YUV shader | `texImage2D(VideoFrame)`: an earlier trial took 34 to 58 ms a frame with no GPU. It may be the faster one with a GPU, which was not at hand |
| How tiles join | A layer of a texture array each, sampled to half a texel inside | One texture of the sphere: levels may differ in width, and a missing neighbor would bleed in |
| Which clock leads | The playhead. Each second of sound is scheduled by `getOutputTimestamp`, and is moved when it has drifted by 30 ms | The sound's: it does not run until the viewer touches the page, and some shows have none. The price is a skip of 30 ms, every ten minutes if two clocks differ by 50 parts in a million |
| Which tiles are decoded | Those within about 10 degrees of the view, in software where the browser has it | All that have arrived: an idle site sends the whole horizon |

## Decoders need their own thread

The first version decoded on the page's thread. It drew 30 frames a second and looked right. Only the delay of a tile that arrives in
mid-segment showed the fault: a decoder goes back to its thread after every frame, and that thread was held up by drawing for most of each frame.

The delay runs from a tile's last byte to the first drawn frame that has it. It includes the hash check, a new decoder, and the frames to catch up. A throw-away script
turned the view by 60 degrees every second or two, over a clip of a drive at 30 frames a second. The 4K show was that clip enlarged. Chromium 156 had a window of 640 x 360, no GPU and 16 idle cores.

| Decoders run on | Show | Tiles timed | Median, ms | p95, ms | Tiles in view that had arrived and were drawn |
|---|---|---|---|---|---|
| The page's thread, under a profiler | 4K | 23 | 526 | 1,008 | 72% |
| A worker, under a profiler | 4K | 8 | 54 | 78 | 98% |
| A worker | 4K | 51 | 38 | 55 | 99% |
| A worker | 2K | 43 | 35 | 45 | 99% |

The last two rows had the bids for the rest of the horizon turned off, so that more tiles came late. Their delay does not grow with the frames to catch up.
The first version also kept an unused decoder for 1 s, and the others for 0.3 s. The median second had 29 or 30 frames in all four. At 4K the worst tenth had 11 to 17,
which includes the restarts of an 8 s show.

## The predictor

The page had a predictor of 55 lines: a turn coasted, half of each bid went to a wider view, and crowd maps were ignored. To measure it, a throw-away
policy handed each simulated viewer's poses to the page's own modules under Node. Each scenario had 200 viewers for 60 s at a full site, on a seed that nothing was tuned on.

| Scenario | Score | Java, dB | The old page, dB | The twin, dB |
|---|---|---|---|---|
| Aligned | Mean | 37.39 | 36.74 | 37.39 |
| Aligned | Worst 5% | 36.31 | 35.26 | 36.31 |
| Spread | Mean | 37.53 | 37.00 | 37.52 |
| Spread | Worst 5% | 36.45 | 35.80 | 36.45 |
| `unfamiliar-heads.yaml` | Mean | 37.27 | 36.63 | 37.27 |
| `unfamiliar-heads.yaml` | Worst 5% | 36.15 | 35.28 | 36.17 |

The gap was 0.5 to 1.0 dB, so the Java predictor was ported whole. A smaller one would have needed its own tuning, and no test could have held it to the first.
`PredictionVector` gives both the same heads and maps, and each share must agree within 3%. Compiling the Java to JavaScript was not tried, since the page has no build step.
The twin also bids a little for the rest of the horizon, so an idle site sent a browser up to level 4 behind its back, as it does a Java player, until [the page left such bids out](bugs/page-gets-sharp-tiles-behind.md).

The whole clients were then compared on a real site with a link of 6 Mbps, one at a time, on two generated heads of 40 s. By their own reports in `lumen viewings`,
the page got 37.09 and 36.95 dB, and the Java player 37.09 and 36.97.

## The test

`PatternFilm` has waves that say where and when, a grain that only sharp tiles can afford, and a tone that rises with time. The test reads the canvas after a draw,
finds the source frame that is most like it by a projection of its own, and takes the tone's pitch from the audio graph. A busy machine may draw few frames, so the test waits for enough good
ones, and fails on any wrong one. The sound was within 8 ms of the playhead, and within 19 ms of the middle of the frame, on a machine with three times as much work as cores.

Two planted faults were caught. With no clamp at a tile's edge, the rim's error was 11 to 13 levels above the tile's, where it is usually under 0.8. With the sound 120 ms late, no frame was in step.

Not tested: a real GPU, hardware decoders and their NV12 frames, a real headset, and any browser but Chromium. The time of the sound is the one that the browser reports.
