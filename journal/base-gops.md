# A base layer with GOPs and B frames

**Problem.** Every viewer gets the base layer, and hardly ever sees it. At a full site it took a quarter of the link, and under 0.2% of the view. Each second was encoded alone, with P frames only, to a budget of 150 kB with its sound. So a still film paid for the same key frame again every second.

The bounds: the worst 1% of frames may not fall, also with decoders of 960 frames a second. A join in mid-GOP may take 150 ms longer at p99, and late starts may not rise.

The settings were chosen on three 4K mosaics of [the films](untiled-rival.md): a church, a busker and a drive. PSNR is of luma, weighted by latitude, after a bilinear enlargement. kB are of the picture, without the sound.

## What the encoder gains

Four seconds of each film, 1,920 wide, with PSNR from every seventh frame. This table has the CRF of about 30, where all rows are within 0.15 dB of each other:

| kB a second | church | busker | drive |
|---|---|---|---|
| As it was: `faster`, one second, P only | 375 | 413 | 476 |
| `medium`, 4 s, P only | 144 | 329 | 443 |
| `medium`, 2 s, B frames | 215 | 291 | 383 |
| `medium`, 4 s, B frames | 123 | 256 | 373 |

So the GOP is what a still film needs, and B frames are all that a moving one gets.

| Option, near the rates in use | Result |
|---|---|
| Groups of 10 frames in place of 6 | The same bytes for the same PSNR, within 3% |
| One reference, and no weighted prediction | At most 4% more bytes. Taken, for the sake of the rewriter below. Fades under stage lights were not tried |
| `slow` in place of `medium` | 1 to 7% fewer bytes at up to 0.1 dB less, for about the same CPU. Taken |
| `slower` | 1 to 4% better, for up to 60% more CPU |
| 1,344 wide | About 0.9 dB worse at the same bytes on church and busker. It wins only where 1,920 needs a CRF over about 44, and that point was nearly the same on all three films. So the width steps down there, and no PSNR is measured to choose it |

**Ending each second with a P frame.** x264 counts its groups from the frame after the key frame, so a group of six ends on frame 30, in the next second. ffmpeg's wrapper takes no frame types. The encoder is given the first frame twice, and the copy, a B frame that nothing refers to, is dropped.

**Parts.** Two machines that share a GOP both encode it, and the second's frames lean on the first's. So their receipts hold a digest of those bytes beside that of the pixels, and a join that finds a difference encodes from that GOP on by itself. The first form compared only pixels, which a second reader caught.

## How good it must be

The first guess was that a much poorer base layer would pay, since it is seen so little. It does for `worst5_db`, but on slow decoders the worst frames *are* the base layer, and follow its PSNR nearly one for one. These are edited tables with even sizes, 100 viewers and one seed, on the auction of 0.6.1:

| busker | kB a second | Base layer, dB | `worst5_db`, recorded heads | Worst 1% of frames, fireworks at 960 frames a second |
|---|---|---|---|---|
| As it was | 130 | 29.6 | 39.40 | 34.36 |
| CRF 36 | 111 | 30.9 | 39.85 | 35.59 |
| CRF 39 | 72 | 29.7 | 40.02 | 34.45 |
| CRF 43 | 39 | 27.9 | 40.24 | 32.83 |

Church and drive did the same. So by itself the base layer can only get cheaper at the old quality. That is one CRF for the film: the one at which sampled seconds, each encoded alone, take 105 kB. With 100 kB two of the three films were 0.15 dB under the old base layer.

Then tiles got B frames and became due earlier, which lifted the worst frames by 3 to 4 dB. Part of that is spent here: **the default is 60 kB,** which is about 2.2 dB poorer. With all those changes, and fireworks:

| | 0.6.1 | 105 kB | 60 kB |
|---|---|---|---|
| drive: the share of the link that matches an untiled stream | | 0.52 | 0.43 |
| church: the same | | 0.75 | 0.71 |
| drive: worst 1% of frames at 960 frames a second | 33.6 | 37.6 | 36.0 |
| church: the same | 32.3 | 35.7 | 35.0 |

The price is the picture while registrars are down, when viewers get nothing else. `--base-kbps` buys it back. The tables below were made at 105 kB, so they show what the encoding gains and not what the lower quality does.

## How long a GOP

A viewer who joins in a GOP's last second waits for all of it. The table has `ready_ms` at p99 for 200 simulated viewers who join at scattered places, in one run each. Sizes are with the sound. In brackets are the missed deadlines.

| Base layer, kB in each second | Links of 25 to 200 Mbps | The same, 20 to 100 ms away, at a cold site | 3 to 10 Mbps | 1.6 to 3 Mbps |
|---|---|---|---|---|
| As it was: 142 | 130 | 369 | 552 | 906 (0) |
| Still, 4 s: 148, 32, 32, 29 | 188 | 494 | 740 | 1,371 (1) |
| Still, 8 s | 191 | 504 | 1,071 | 1,981 (4) |
| Moving, 2 s: 128 or 149, then 122 or 105 | 191 | 484 | 830 | 1,455 (2) |
| Moving, 4 s | 237 | 517 | 1,423 | 2,745 (50) |

What counts is a GOP's bytes, not its seconds. So a GOP may take 300 kB, and is doubled from 1 to 2 to 4 s only while the hardest sample fits and each doubling saves a tenth. Drive gains 3% from 2 s, and so keeps a key frame in every second. A GOP that passes the limit is encoded again more coarsely.

In Chromium, on a link of 25 Mbps with no delay, the first base picture after a seek took these ms, as the median of five at each place. The old show was timed on idle cores, and the new one while the machine was partly busy.

| church | A GOP's first second | Its second | Its third | Its fourth |
|---|---|---|---|---|
| As it was | 107 | 74 | 90 | 112 |
| GOPs of 4 s | 123 | 160 | 181 | 232 |

**The bounds are missed on slow links.** Under 10 Mbps the p99 rises by 190 to 280 ms, and under 3 Mbps one start in 100 to 200 [is now late](bugs/mid-gop-start-is-late.md). Those viewers start at the end of a GOP, and need it and the next key segment at once. A start at a key segment, such as a show's first, costs what it did.

At the default quality the GOPs are smaller, and last 4 s in every film that was tried but the drive. With the church's sizes (85, 25, 25, 24) the four columns are 173, 457, 567 and 953 ms, and with the busker's (85, 51, 54, 48) 186, 496, 727 and 1,356, with no missed deadline. A film could still have GOPs of 300 kB, until [a smaller base layer](half-the-link.md) brought the limit to 170.

The site sends the earlier seconds in the same burst as the first that is shown, and asks its sources for all of them at once. The decoder takes only the references of the past, which are a third of its frames.

| Not built | Why |
|---|---|
| GOPs of 8 s | 0.15 to 0.2 dB more on a still film, but the late starts above |
| GOPs that change length within a film | Better for a calm show with a wild finale, whose GOPs of 4 s now get only 55 kB a second there. The manifest would need a map of key segments |
| The player rounds its first request down | It does not know the GOP before its welcome, so that costs a round trip. The site rounds, and a player that knows the show says so, or a stalled one would be sent its GOP again at a failover |
| The decoder reorders | It holds two pictures back, so a show's last frames never come out, and the library promises pictures in the order of their frames. The base layer goes through the tiles' rewriter, alone |
| The same for AV1 | It has no frames that can be skipped without parsing, and its shows would stop playing in older players. Not measured |

**A wrong build.** With the base layer taken out of `DecodeSchedule`, the page decoded no sharp tile, while every test on the JVM passed. TeaVM had compiled `getOrDefault(segment, Map.of()).values()` as if the map were always the empty one. A plain `get` mended it. Why the same line was compiled rightly before is not known. Only the tests in a browser can show such a fault.

## What a site books

A key segment is up to four times the mean. The largest mean over a GOP would admit more viewers, but at a premiere or a failover all may need a key segment in the same second, with nothing in hand. So admission and steering count the largest segment, which is about what every segment was. The auction, the mirror and the cache's rates go by the mean. Otherwise the link that the base layer gave up would not be sold.

## The change by itself

Films that chose no setting. Only level 0 of each table of 0.6.1 is replaced, by the packager's own encoder with its true sizes, and the sound stays at 96 kbps. Each figure is one simulation of 100 viewers with seed 1001, on the auction of 0.6.1.

| Film | GOP, s | kB a second, before | After | Base layer's dB, change | `worst5_db`, recorded heads | With fireworks | Worst 1% of frames, the least of four changes |
|---|---|---|---|---|---|---|---|
| choir | 2 | 135 | 85 | +0.03 | +0.82 | +0.83 | +0.10 |
| parade | 2 | 136 | 89 | +0.18 | +0.77 | +0.77 | +0.17 |
| orchestra | 2 | 129 | 84 | +0.13 | +0.84 | +0.63 | +0.16 |
| fireworks | 2 | 133 | 81 | -0.07 | +0.78 | +0.19 | **-0.36** |
| club | 2 | 134 | 95 | +2.22 | +0.74 | +0.72 | +0.77 |
| choir, 8K | 2 | 125 | 81 | +0.36 | +0.66 | +0.48 | +0.31 |
| parade, 8K | 2 | 121 | 87 | +0.46 | +0.35 | +0.23 | +0.25 |

The four are both kinds of heads, with and without the limit of 960 frames a second. One of the 28 fell: the film of fireworks, with fireworks' heads and no limit. With the limit, `worst5_db` gains 0.2 to 0.9 dB. Of the tuning films, church gains 1.4 dB, busker 0.7 and drive 0.6 with recorded heads.

A synthetic scenario with a crash, a premiere, slow links and limited decoders gave the same report and record, byte for byte, before and after.
