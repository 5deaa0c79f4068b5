# One start with a mistyped `crowd_map_viewers` ended every crowd map

**Found by** an independent model tester of the fixes.

**How it showed.** One store ran for seconds with `fna-` for `fan-`. With the right setting back, no show had a map.

**Cause.** The [fix for new disks](new-disk-puts-left-out-chunks-in-maps.md) noted a starting store's prefix for every stream, on the wrong guess that leaving out too much is harmless. Nothing takes a note back.

**Fix.** A starting store passes over a stream that has a note, and one whose last 1,000 entries include a chunk that is in its index and lacks the prefix.

**Cost.** A stream with no note can still get a mistyped one, if none of those entries is a chunk in the index.

**Test.** `CrowdMapsTest.aStartWithAMistypedPrefixTakesNothingOutForGood`.
