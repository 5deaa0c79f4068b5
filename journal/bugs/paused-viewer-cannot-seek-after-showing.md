# A viewer who is paused at a showing's end cannot seek

**Found by** an independent model tester of showings.

**How it showed.** A Java player and a page paused, and still could not seek 8 s after the end.

**Cause.** The end was noted only while the playhead was steered, which a paused one is not.

**Fix.** The end [follows from the time](clock-slip-ends-showing.md). It comes 250 ms early, so that a viewer who is a little ahead can replay as soon as it has ended.

**Cost.** None is known.

**Test.** `aViewerWhoIsPausedAtTheEndMaySeek`, in `ShowingClockTest`.
