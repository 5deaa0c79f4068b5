# The dashboard misses a firework overhead

**Found by** an independent model tester of monitoring.

**How it showed.** Most of 24 heads turned to the top row of tiles, and no firework was logged.

**Cause.** A herd was judged by columns alone.

**Fix.** A rise or fall of the mean gaze by 32 degrees is a herd too. `/api/fleet` has it as `rise_deg`.

**Rejected.** One mean over the whole sphere would have shortened the sideways turns of raised heads, and so changed what the old limit means.

**Cost.** None.

**Test.** `FleetStateTest.aFireworkOverheadIsAnEventAndAGlanceUpIsNot`.
