# A late start at a showing also counts as a break of order

**Found by** [one region on separate machines](../peak.md#one-region-with-crowds-apart), four times in one run.

**How it shows.** A viewer is opened under 2 s before a showing, at position 0.75, say. Its first base layer is late, and its first frame is at position 0.02. The checker calls that a break of order, though nothing had been displayed.

**Cause,** by the code. In the lobby the player moves to position 0, as it should. The checker still holds it to the place at which it was opened. That passes only while the viewer is on time, and has reached that place by its first frame.

**The player is right.** An application may open it anywhere, as at a kept place, and the showing then decides. So the record was wrong: it never said that the player had moved.

**Fix.** The record has a line `place` when the playhead is seen behind where it was opened, before the first frame. The checker takes it once, and only for a place that the showing has not passed. A first frame from there is due when the showing reaches it, so each such start is now a break of `base_deadline`, which the break of order had hidden. A record without the line is judged as before.

**Rejected.** To let any showing's viewer begin anywhere before its place would have eased the checker. To open lobby viewers at position 0 would have changed the scenarios.

**Tests.** `LatecomersTest.aLateStartFromTheLobbyIsNoBreakOfOrder`, and three in `ShowingRecordTest`.
