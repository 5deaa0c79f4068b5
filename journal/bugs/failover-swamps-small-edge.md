# A failover onto edges of one core stalled the viewers who were there

**Found by** a smaller copy of [the region's collapse](newcomers-wait-behind-sharp-tiles.md), where 1,406 of 2,700 viewers stalled after they had started. That entry has the runs.

**Causes and fixes.** The four were changed together, so the gain of each is not known.

| Cause | Fix |
|---|---|
| Linux gave the writer and the site's thread a quarter of the core each, like the compiler and the handshakes | They go first while the site sells no sharp tiles. [A lasting priority](../admission-by-cpu.md#a-core-that-others-take) had lost |
| A site that was full for a moment told its standbys that it had no room. They all left, for handshakes at sites that were as short | A player keeps a standby whose site is short of CPU |
| Each viewer whose base layer waited for the CPU was visited in every tick | It is visited again when its turn is near |
| Each turn of a head was answered with a burst, with no tile to send | It gets the next beat |

**Cost.** While no sharp tiles are sold, an answer takes up to a beat's 400 ms longer. A standby at a site that is both full and short of CPU is kept. An edge that may not raise its priority goes without the first fix.

**Tests.** `TickPriorityTest`, `StrainedSitesTest` and `ShortOfCpuTest`.
