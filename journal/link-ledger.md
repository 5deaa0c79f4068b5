# Where the link goes, and what could halve it

**The problem.** B frames, a small base layer, credit by difficulty and the new ladder were expected to match an untiled stream on 0.6 of its link, and the goal is 0.5. [The manual](../docs/results/quality.md#against-an-untiled-stream) has what they reached. This entry asks where the rest could come from.

**The decision.** Nothing here was built. Anchors were to be kept if they save a tenth of the link on the median film, and they save about 2%. They are still first in the [ranking](#what-to-do-next), for their gain on still scenes. [A later entry](half-the-link.md) took its second item.

## Method

Every tile of four tuning films was encoded through libx264, with `medium`, three B frames and one reference. Its size and error were played as a table in the simulator of 0.6.1, with a throw-away patch for the ledger, for anchors, and for credit by difficulty. The base layer was modelled, as 70 kB a second with its sound and 1.5 dB below 0.6.1's.
A figure is one run of 100 viewers for 60 s, with the fitting half of the recorded heads unless it says otherwise. *Band* is a mosaic of a flat film under changing lamps, `video/concert.mp4` of `aMikeHardy/moosic.com`, and *busker* is `NdE7uYVaynQl_0.webm`, from [the church's repository](untiled-rival.md#the-films).

## The ledger

Percent of a viewer's share. A tile's bytes are spread evenly over its frames and its solid angle.

| | Church in 0.6.1, 5 Mbps | Church, 2.5 Mbps | Busker, 2.5 Mbps | Band, 2.5 Mbps |
|---|---|---|---|---|
| Sharp and seen | 35 | 34 | 31 | 37 |
| Sharp, outside the view in a tile that is partly in it | 21 | 22 | 25 | 20 |
| Sharp, in frames before or after its tile was in view | 4.6 | 4.5 | 4.7 | 4.7 |
| Sharp, a segment's past | 3.7 | 3.4 | 3.8 | 3.5 |
| Sharp, replaced or never seen | 2.3 | 1.3 | 1.9 | 1.5 |
| The base layer and the sound | 25 | 25 | 24 | 24 |
| Proofs and control | 1.1 | 2.1 | 2.1 | 2.1 |
| Framing and headroom, which the rival pays too | 7 | 7 | 7 | 7 |

The base layer is less than half of what it was, and so is the link. Of its quarter, the sound is 6.4 points, and under a thousandth of its picture is ever seen.

## Anchors

A tile's first frame is predicted from a hidden picture, the median of eight seconds, which a viewer buys once. Anchored seconds have fixed quantizers, since x264's look-ahead would make the anchor differ for each. Each tile and level took the anchor where that won with the anchor's bytes divided by four.

| Film | Heads | `worst5_db` on half the link | With anchors | Link saved | Anchors' part of the sharp bytes |
|---|---|---|---|---|---|
| Church | recorded | 35.61 | 39.06 | 39% | 56% |
| | concert | 35.87 | 39.42 | 41% | |
| Busker | recorded | 37.52 | 37.85 | 5% | 18% |
| | concert | 37.69 | 37.95 | 4% | |
| Band | recorded | 37.95 | 37.86 | -2% | 9% |
| | concert | 37.33 | 37.19 | -2% | |

The link saved is by each film's slope between 0.5 and 0.7 of the link; a run of the church on 0.35 confirmed its first row. The drive, whose camera moves, was not tried and counts as none. So the median is 2%, and the geometric mean 13%.
Samples of tiles had promised the busker 15%. Those were against fixed quantizers, and x264's look-ahead already takes part of what an anchor would: it spends more on a key frame that later frames copy.

A viewer bought 6.9 anchors a second, where one that kept its tiles and levels would buy 2.9. So one anchor for levels 1 to 3 was tried, at level 3's price and with no credit for predicting the lower levels better. It **lost**: 37.74 dB on the church and 37.84 on the busker, and the worst 1% of frames fell by 3.1 and 0.5 dB, since a tile that comes into view has no cheap first step.

## Other shapes of tile

The rim is the largest waste, and the rows from 30 to 60 degrees take half of the sharp bytes, though a level view ends at 45. A model priced other layouts for 588 recorded viewer-seconds. A region costs its area times its error to the power of -0.6, and a tile's edges cost what makes quarters a fifth dearer. Nothing was encoded.

| Rows from the pole, as degrees x columns | Sharp bytes, with detail even in the flat picture | With detail even on the sphere |
|---|---|---|
| 30 x 12, three times | 1 | 1 |
| 42 x 12, 18 x 12, 30 x 12 | 0.98 | 0.96 |
| 39 x 6, 21 x 12, 30 x 18 | 0.97 | 0.97 |
| 42 x 4, 24 x 16, 24 x 16 | 1.03 | 1.00 |
| 288 tiles of 15 degrees | 0.97 | 1.00 |
| Today's, with a quantizer that follows how often each line is seen | 0.94 | 0.97 |

The guess had been a tenth. But the auction already buys a tile at the rim cheaply, and heads do not stay level.

## What to do next

| | Link saved | How it is known | Work |
|---|---|---|---|
| 1. Anchors | 40% on the church, 0 to 5% on others | Simulated | The format, the protocol, the auction and both players. They resemble US patent 9,832,463 |
| 2. Half the base layer's picture again | 7 to 8% | Simulated at 2.3 dB less: 0.6 and 0.5 dB on the church and the busker, whose worst 1% of frames lost 0.0 and 0.4 | None: `--base-kbps`. It shows whenever viewers have only the base layer |
| 3. Send a tile's later frames only while it is in view, and skip the B frames of its past | At most 6% | The ledger | A hash for each group of frames, and a sale in two steps |
| 4. A quantizer for each line of a tile | 2 to 4% | The model | The encoder alone. But the index and the scorer know one error for each tile, and would report a loss |
| 5. Rows of 42, 18 and 30 degrees | 2% | The model | Every part that knows the grid |
| 6. One proof for a lot's tiles | At most 1.6% | The ledger | The protocol |

Items 2 to 6 together come to about a fifth. Before any of it, get a camera's master of a real concert: its noise may end the anchors' gain, and its dark hall will change every row of the ledger.
