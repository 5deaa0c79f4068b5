# Dragging the seek bar makes the player drop its trace

**Found by** an independent model tester of the player library.

**How it showed.** While the stores were down, a drag of 35 s filled the queue that was to hold an hour.

**Cause.** The limit was 720 chunks, and each seek cuts a chunk, however short.

**Fix.** The Java player counts samples, and the page bytes.

**Cost.** An hour of dragging with no store keeps 72,000 chunks of one sample in memory.

**Test.** `TraceKeepingTest.aDragOfTheSeekBarDropsNothing`, which lost 280 chunks before.
