# A slow dial to a cold refuge makes a showing skip ahead

**Found by** an independent model tester of the clients.

**How it showed.** A region was lost, and its refuge lacked the show and took 4 s to answer. In 2 of 15 runs, a page that was in step skipped 0.6 s of the show and then held its picture.

**Cause.** Since [an earlier fix](showing-without-picture-has-no-stall.md), a cold site tells the start before its welcome and again after it. Both players took any second start for a correction. They dropped their tight bounds on the showing's clock for those of the slow dial, whose estimate lies a sixth of its time ahead.

**Fix.** Only a start that differs is a correction. It costs nothing.

**Test.** `aStartThatIsToldTwiceAfterASlowDialIsNoCorrection`, in `ShowingClockTest`.
