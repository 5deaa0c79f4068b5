# One bad segment made every site unready

**Found by** an independent model tester.

**How it shows.** One byte of one base layer had rotted at the only origin. A viewer asked each site for it, and all then failed `/ready`, off and on, though they served other shows.

**Cause.** The retries of that file made its source count as failing, and a site with a waiting viewer and only failing sources stopped, whether or not another could do better.

**Fix.** Only sources that give no answer count, since every site gets the same bad bytes or refusal. Such a site takes no newcomers from its neighbors at once, as before, but is unready only after another has done better for three looks.

**Cost.** A site that is cut off from its sources fails `/ready` 3 s later.

**Test.** `FailingPartsOfTheCacheTest.aFileThatIsBadAtEveryOriginStopsNoSite` and `CacheHealthTest`.
