# A background tab stops a paused one

**Found by** an independent model tester of the browser viewer.

**How it showed.** The watched tab stopped during a pause, when the hidden tab tried its home again.

**Cause.** A hidden tab is [a paused player](paused-device-stops-the-one-in-use.md).

**Fix.** See [the player that no longer exists](dead-player-supersedes.md).

**Cost.** None is known.

**Test.** `RivalSessionsTest.aPausedHelloStopsNoPausedPlayer`.
