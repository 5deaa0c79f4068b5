# `warm --replace` evicts a watched show before an idle one

**Found by** a rerun of an independent model tester's older script, which 0.6.0 passes.

**How it showed.** Two shows were warmed, and the first was watched. After a restart and a third `warm --replace`, the disk had none of the watched show's 12 segments, and all of the idle one's.

**Cause,** by reading. `WarmPlan` ranks warm shows by when they were warmed, and pins those that fit, so eviction by viewings no longer chooses between them.

**Open.**
