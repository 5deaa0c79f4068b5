# One wrong flag in a transport stream's sound loses the later sound

**Open.** **Found by** an independent model tester of films.

**How it shows.** The "has DTS" bit is set in the header of one packet of MP2 sound, which has no such field. A film of 3 s then gave a show with only the first of its three beeps. `publish` warned of damage, and exited with 0.
In a film of 4 s whose clock begins at 5 s, the later sound is decoded 5 to 8 s late, depending on the packet, and so after the picture's end. With a clock that begins at 100 s, none of it comes in the first minute.

**Likely cause.** ffmpeg reads other bytes as the time of decoding, takes that for a jump of the clock, and moves the later sound. The delay grows with the clock's reading, which fits that. It has not been traced, and no fix has been tried.

**What to do.** Listen to a show whose `publish` warned of damage.

**Test.** `BroadcastFilesTest.aWrongFlagInOnePacketDoesNotCostTheLaterSound` is marked as a known bug.
