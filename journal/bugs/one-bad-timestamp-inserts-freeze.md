# One wrong timestamp froze the picture of a TS

**Found by** an independent model tester of the clients and connectors.

**How it showed.** One wrong bit put 5.8 s of a held frame and silence into the show. In a film with B-frames, an error of 46 s lost all of the picture that followed.

**Cause.** ffmpeg kept the step forward as a dropout, and closed the step back by moving the rest. With B-frames only the time of showing was wrong, and every frame before that time was dropped as late.

**Fix.** `StreamClock` finds such packets, and ffmpeg's limit goes below their step, so both steps are closed. A filter drops a frame that is shown further from the last than any is decoded.

**Limit.** An error of under 0.9 s, or of under 3 s beside a longer dropout, may still leave a held frame as long.

**Test.** `BroadcastFilesTest.oneWrongTimestampCostsNoMoreThanItsFrame`.
