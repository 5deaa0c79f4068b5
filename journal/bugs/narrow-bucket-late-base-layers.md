# Cold sites behind a narrow bucket get base layers late

**Fixed** in 0.6.0. **Found by** the project's own runs; see [a narrow bucket](../narrow-bucket.md#120-sites-and-the-whole-product).

**How it shows.** In the model, 120 cold sites with a crowd each play 30 s through 16 caches. A rate is in copies of the show as it plays, and the base layers of the four groups need 0.034.

| Bucket's rate | Late base layers, of 3,600 |
|---|---|
| 0.3, 0.4, 0.5, 0.7, 1, 1.5, 3 and 24 | 0 |
| 0.25 | 2,880 |
| 0.2 | 3,000 |
| 0.15 | 3,360 |

The real runs had late base layers at rates 12 and 3, on a machine that was short of CPU. The model has no CPU, does not show those, and they were not played again.

**Cause.** A crowd begins with every level of four segments, which is 16 copies for four groups, and nginx finishes each pack that it has begun. At rate 0.25 that takes over a minute, in which base layers share the link with 80 larger transfers.
Once they are late, every site also asks an origin, which could take one whole copy.

**Failed attempts.**

| Attempt | Late at 0.25 | Late at 0.2 | Why not |
|---|---|---|---|
| For 10 s after an origin was no faster, wait for the cache | 2,650 | 2,900 | The first packs still fill the link |
| Begin at level 1 if the show's first files came late | 2,880 | 3,000 | The rule never applied: the link is idle when they come |
| Always begin at level 1, and rise by one every 3 s | 0 | 19 | Behind a wide bucket, every cold showing takes 15 s to reach the top level |
| The first and the third | 0 | 0 | The same |

**Fix.** Behind stores a show now begins at level 1, and rises by one as soon as a tile of the present level has come promptly (`StoreLevel`). So the first packs are small, and no timer holds back a wide bucket.
Sharp tiles also wait behind base layers [at the site](../narrow-origins.md). The price is that a cold crowd's first four segments have level 1, and the next three rise to the top.

**A wrong guess.** The model first collapsed at rate 0.5. Its origins went on reading for a site that had hung up, which real ones do not.

**Test.** `NarrowBucketTest.soItHasBehindAQuarterOfOneCopy` passes.
