# A paused headset stops the one in use

**Found by** an independent model tester of the player library.

**How it showed.** A paused headset woke up and kept dialing. When the viewer paused the other one for 4 s, that stopped for good.

**Cause.** Between two paused players the counter decided, and the loser was told that it was superseded.

**Fix.** It is told to reconnect. See [the player that no longer exists](dead-player-supersedes.md).

**Cost.** Two paused players of one viewer that know only one site take turns there, within their budgets of dials.

**Test.** `RivalSessionsTest.aPausedHelloStopsNoPausedPlayer`.
