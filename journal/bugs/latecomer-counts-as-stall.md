# Every latecomer has a stall

**Found by** an independent model tester who followed the manual.

**How it showed.** Players with a negative delay had stalls of 2 to 300 ms at a healthy site.

**Cause.** The start was due at once, and the seek to the later position came only when the player's thread had started.

**Fix.** The player is made at the later position, and waits as after a seek.

**Cost.** None is known.

**Test.** `HeadsetCallsTest.aLatecomerIsAtItsPositionFromTheFirstWithNoStall`.
