# Two origins gave other bytes under one path

**Found by** an independent model tester of formats.

**How it shows.** A grainy film was published with `--plain` on each of two origins. A cache that fetched in slices from both kept spliced segments, which did not decode.

**Cause.** Under a limit on its rate, x264's threads read each other's progress, so its bytes differ from run to run. The paths had no validator.

**Fix.** Each segment of each rung is encoded on one thread, several side by side. A segment's `ETag` is its digest, so a cache can also tell two builds of ffmpeg apart. See [the decision](../digests-for-every-file.md).

**Cost.** Up to 5 GB of work files at the full width, and an encode keeps about eight cores busy at most, by an estimate. It was not measured at that width or on many cores. See the decision for a small film.

**Test.** `PlainRenditionTest.aGrainyFilmKeepsItsRateAndGivesTheSameBytesWhichMendAnyDamage`.
