# A late start at a showing also counts as a break of order (open)

**Found by** [one region on separate machines](../peak.md#one-region-with-crowds-apart), four times in one run.

**How it shows.** A viewer is opened under 2 s before a showing, at position 0.75, say. Its first base layer is late, and its first frame is at position 0.02. The checker calls that a break of order, though nothing had been displayed.

**Cause,** by the code. In the lobby the player moves to position 0, as it should. The checker still holds it to the place at which it was opened. That passes only while the viewer is on time, and has reached that place by its first frame.

**Not tried.** The record could say that the player has moved, and the checker then count a late start alone.

**Test.** `LatecomersTest.aLateStartFromTheLobbyIsNoBreakOfOrder`, expected to fail.
