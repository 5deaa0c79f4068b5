# A slow cache kept the picture at the base layer beside an idle origin

**Found by.** An independent model tester of the shows.

**How it showed.** An nginx cache held every base layer, and took 3 s for anything else.

**Cause.** Only base layers were ever asked of a second source, so nothing showed that the origin was faster.

**Fix.** When a store that has been late with sharp tiles keeps even those of level 1 waiting for 2 s, an origin is asked too, once in 4 s at most. If it answers promptly, sharp tiles come from the origins until a probe of the store is prompt.

**Other ways.** The first attempt shared the base layers' trials, and so delayed them: `NarrowBucketTest` fell to a mean level of 4.97. It also tried an origin at the first slow answer, which `SaturatedStoresTest` forbids. The second made trials at any level, and a bucket that is too narrow then gave a mean level of 1.91, where its test wants over 2. To wait until the level had fallen to 1 changed nothing.

**Cost.** A site may fetch one batch of tiles twice every 4 s.

**A second fix.** A store that took under 2 s was never compared with an origin. With one that took 1.2 s, none of 10 tiles came in time. The 2 s are meant for a crowd's tiles, which are asked for early. A tile that is already due now gets its trial once the store has had its usual grace, which is 0.8 s nearby. All 10 then come in time, and the tests of narrow and saturated stores still pass. A store that answers within its grace counts as prompt.

**Test.** `SlowStoreTest`.
