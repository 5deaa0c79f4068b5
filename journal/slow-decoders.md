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
