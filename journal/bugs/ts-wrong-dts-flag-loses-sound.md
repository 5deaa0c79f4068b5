# One wrong flag in a transport stream's sound lost the later sound

**Found by** an independent model tester of films.

**How it showed.** The "has DTS" bit was set in the header of one packet of MP2 sound, which has no such field. A film of 3 s then gave a show with only the first of its three beeps. `publish` warned of damage, and exited with 0.

**Cause.** ffmpeg read a time of decoding of 0, and took that for a step back of the clock. It closed the step by moving both of the packet's times, so the right time of hearing went ahead by the clock's whole reading. Later sound cannot come before it.

**Fix.** Sound is not reordered, so its two times keep their distance. A file in which that changes by over 0.1 s from one packet to the next is refused, with the place.

**Not chosen.** `-fflags +igndts` would apply to the picture as well, whose jumps are found by those times.

**Test.** `BroadcastFilesTest.aWrongFlagInOnePacketDoesNotCostTheLaterSound`.
