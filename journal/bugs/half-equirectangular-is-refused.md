# A film tagged half-equirectangular was refused

**Found by** an independent model tester of the fixes of publishing.

**How it showed.** A VR180 film whose XML names the projection `half-equirectangular` was refused, even with `--degrees 180`. Version 0.6.0 published it.

**Cause.** The fix that refuses unknown projections by name knew only the whole sphere.

**Fix.** That name means the front half, and needs no option.

**Test.** `SphereTagsTest.halfEquirectangularIsTheFrontHalf`.
