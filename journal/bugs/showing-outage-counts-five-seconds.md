# An outage in a showing is recorded as 5 s

**Found by** an independent model tester of showings.

**How it showed.** The only site was paused for 35 s. Viewers had no picture for over 25 s, and their records said 5 s.

**Cause.** Once 5 s behind, a player jumped by way of a seek, and the wait after a seek is no stall.

**Fix.** A jump is no seek. A stall goes on through it, and ends with the next picture.

**Cost.** The one or two seconds in which a viewer rejoins after a long pause now count too, since it has no picture then.

**Test.** `anOutageCountsInFullThoughThePlayheadJumpsAfterTheOthers`, in `ShowingClockTest`. `ShowingStoryTest` compares each viewer's stalls with its missing frames.
