# An idle site sends the page nearly sharp tiles behind the viewer's back

**Found by** a review of checks that had been loosened. `BrowserViewerIT` had come to allow level 4 for an unseen tile, and failed in two tests when it allowed only 3 again.

**Cause.** The [predictor's twin](../browser-video.md) leaves each tile behind a still head a share of 0.00003, against 0.07 for one in view. At an idle site even that buys level 4, and the viewer pays for the data.

**Fix.** The page bids no share under 0.0002. The Java player still does, and the two predictors are still the same.

**Cost.** The same cut was tried on the Java player's bids, in `lumen simulate scenarios/three-viewers.yaml`, where the site is idle. The page itself was not measured.

| Least share | Wasted | Mean, dB | Worst 5%, dB | Worst 5% in a wider view than was bid for, dB |
|---|---|---|---|---|
| None | 38.6% | 44.91 | 44.53 | 44.34 |
| 0.0001 | 32.0% | 44.90 | 44.48 | 43.87 |
| 0.0002 | 26.5% | 44.89 | 44.46 | 43.55 |

The higher cut was chosen because a crowd map can raise an unseen tile's share to about 0.0001.

**Test.** `BrowserViewerIT.sharpTilesFollowADragAndTheTraceIsExported` and `aPausedStillSharpensAfterATurnAndAfterASeek`.
