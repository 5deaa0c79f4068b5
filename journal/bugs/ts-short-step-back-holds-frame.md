# A short step back of a transport stream's clock leaves a held frame

**Open.** It is what the fix for [joined recordings](joined-ts-loses-frames.md) leaves.

**How it shows.** Two recordings of 2 s are joined, and the second's clock begins 0.6 s before the first's ends. What should come at 3 s comes at 3.64 s. Picture and sound stay in step. Steps of 0.2, 0.4 and 0.8 s each add their own length too.

**Cause.** ffmpeg closes a step back twice if it is shorter than its limit for gaps. `ClockJumps` lowers that limit only for steps of over 0.9 s, or of over 3 s beside a longer dropout, since the limit must stay above every gap that only one stream has.

**Not tried.** The packager could rewrite the timestamps before ffmpeg reads them.

**Test.** `BroadcastFilesTest.aShortStepBackHoldsNoFrame` is marked as a known bug.
