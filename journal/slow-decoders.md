# Films on slow decoders

**Problem.** With three decoders of 960 frames a second, a film's worst 1% of frames lay up to 3 dB under those of a fast device, and under an untiled stream's in six rows of ten. And a device with room for three tiles made the edges of the view sharp, and left the stage at the base layer.

All figures are simulated, as the mean of three cases: the church on the whole link with both kinds of heads, and the busker on 0.6 of it with fireworks. Each is one run of 60 viewers for 40 s. Differences under 0.03 dB, or 0.15 in the worst frames, are noise.

## Options

| Change | `worst5_db` | Worst 1% of frames |
|---|---|---|
| None | 39.62 | 35.86 |
| Decoders of 100,000 frames a second | 40.09 | 36.97 |
| 29 tiles at once, not 24 | 39.75 | 35.92 |
| *With 29 tiles from here on* | | |
| Rank tiles by the view of three frames later | 39.76 | 35.55 |
| Rank them by how their shares grow | 39.78 | 36.05 |
| Decode 100 ms ahead, not 150, with the later view | 39.09 | 32.49 |
| *And by growth, with 100 ms counted as urgent* | 39.75 | 35.92 |
| Limit each window of a bid, not each segment | 39.75 | 35.89 |
| No limit on bids | 39.90 | 36.29 |
| *And with no limit on bids* | | |
| 60 ms urgent, as before | 39.92 | 36.36 |
| Without the ranking by growth | 39.87 | 36.18 |
| Decode 190 ms ahead | 39.88 | 36.14 |
| Tiles due 50 ms earlier | 39.88 | 36.59 |
| **Only no limits, and tiles due 50 ms earlier** | 39.88 | 36.46 |
| **The same, middle first** | 39.86 | 36.35 |

**The wrong guess** was that the schedule chose badly in a turn. No order of decoding gained more than noise. The loss was in the bids: a turn sweeps over more than 24 tiles in a second, so those that it reached last were never bought, though the decoders had time for them.

## What was chosen

- A device that can play 24 tiles at once has no limit. When it falls behind, the schedule drops what is seen least.
- A player that names `early` gets H.264 tiles 50 ms sooner. A tile's second picture needs five of its frames, which for a whole view take 125 ms, and a full site sent them about 85 ms ahead.
- Bids and decoders rank a tile by its share, times `exp(8 (cos a - 1))` for its angle `a` from the view's middle. A flat picture gives a tile at its side up to 10% of its pixels and the middle one 6%, which is why the edges won. With 4 in place of 8, a view 40 degrees down still had under a third of its middle sharp.

## With a poorer base layer

**Problem.** Once [the base layer was smaller](half-the-link.md), the worst 1% of frames at 960 frames a second lay up to 5.5 dB under those of a fast device, and in some rows under 0.6.1's.

This time each frame was logged with the tiles that the player held, beside those that it showed. In the worst frames of the busker, 6.4% of the view was base layer, and only 0.7% lacked a tile. They scored 36.8 dB, and would have scored 41.2 with all that was held. So the loss had moved from the bids to the schedule.
They came in fast turns, at frames 1, 5, 9 and so on, when every tile needs its next group at once. The decoders were then busy with tiles that had left the view by the time that their pictures were ready, and tiles at the top and bottom of the view went without.

These are one run each of 30 viewers for 35 s on the whole link: the busker with fireworks, and the church with recorded heads. All had the first fill and the timing of slow links. Differences under 0.2 dB in the worst frames are noise.

| Change | Busker, `worst5_db` | Its worst 1% of frames | The church's |
|---|---|---|---|
| None | 40.96 | 36.66 | 37.23 |
| Decoders of 100,000 frames a second | 41.28 | 39.65 | |
| Not middle first | 41.03 | 37.17 | |
| Leave out B frames that are due within two frames | 41.11 | 37.11 | |
| The same, and tiles beside the view wait for those in it | 40.80 | 34.67 | |
| Each group by the view at its own time, at a steady speed | 41.00 | 36.03 | |
| A worthier tile takes the slot of another | 40.96 | 36.68 | |
| *With the view that the predictor expects, not middle first, and no B frames that are due now* | | | |
| A mean of the views in 30, 65 and 100 ms | 41.16 | 37.77 | 37.76 |
| The same, and tiles with under 0.3% of it wait | 41.22 | 38.71 | 38.20 |
| Under 0.8% | 41.22 | 38.97 | 38.25 |
| Under 0.3%, and only the view in 75 ms | 41.22 | 38.84 | 38.20 |
| Under 0.3%, and with the B frames that are due now | 41.21 | 38.73 | 38.37 |
| Under 0.3%, and 190 ms ahead | 41.24 | 39.08 | 38.28 |

**Each of the two main changes loses by itself,** which is why the first search found nothing. If tiles beside the view wait, and the view is the present one, then those that are about to come in wait. If the view is the coming one and nothing waits, more tiles are wanted, and all are late together.

**What was chosen.** The schedule goes by the view in 75 ms. A tile with under 0.8% of that gets only the time that the others leave. The middle comes first only on a device that cannot play a whole view.
At 600 frames a second the busker's worst frames go from 29.3 to 30.0 dB, and at 300 from 26.6 to 26.8. With one tile at a time in a decoder, as in AV1, the synthetic show's stay at 35.2 at 1,920, and go from 31.8 to 32.4 at 960.

**What failed,** in runs of 60 viewers. Tiles 120 ms early, in place of 50, gained nothing. To refuse a sharper tile while a poorer one plays lost 1.0 dB of `worst5_db`. A blur of 9 degrees in place of 5 lost 2 dB of the worst frames, which was the first sign that the decoders' time went to the wrong tiles.

**On the held-out films** this change gains [0.42 dB, and 2.2 dB in the worst frames](half-the-link.md#the-release-measured). On the synthetic show, `worst5_db` is now 36.39 at 960 frames a second, where 0.6.0 had 36.24, and 34.70 at 600, where it had 34.82.
