# Previews crowded the buyers out of a heat map

**Found by** a model tester who had not seen the code before.

**How it showed.** After 120 previews of 3 s, the rest of that window had no map.

**Cause.** The sample was the first 48 who had touched the window at all.

**Fix.** For seconds that fewer than 15 of those watched, the store searches on, by the spans in its index, and reads only the chunks that help. Each second's map takes its own 48.

**Still open** for very large crowds. The search runs on the thread that saves uploads, so it stops after 3,072 viewers. A second that under about one in 600 of its window's viewers watched may still lack its map. An index by second would mend that, and is a new format.

**Cost.** Such a window, and the last of each show, costs up to 3,072 further look-ups at each build.

**Test.** `CrowdMapsTest.thoseWhoPlayOnlyTheStartOfAWindowDoNotCrowdOutTheRest`, and the known bug `fiveViewersAmongTwentyThousandGetTheirMap`.
