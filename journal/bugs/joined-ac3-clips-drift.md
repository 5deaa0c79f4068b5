# The sound of joined TS clips drifted at every join

**Found by** an independent model tester of the clients and connectors.

**How it showed.** With H.264 and AC-3, the sound fell 64 ms behind at each jump of the clock, and 240 ms after four.

**Cause.** Picture and sound come from two runs of ffmpeg, each of which decoded one and copied the other. ffmpeg closes a jump by other amounts for a stream that it copies.

**Fix.** If the clock jumps at all, both runs decode both streams.

**Failed attempt.** The picture's run forbade setting up any filter again. A second tester showed that it then refused sound which changes its channels.

**Cost.** The picture of such a file is decoded twice.

**Test.** `BroadcastFilesTest.theSoundDoesNotDriftAtJoins` and `theSoundMayChangeItsChannelsAtAJump`.
