# The late *start* of an app that has been ended stops the player in use

**Found by** an independent model tester of the fixes for superseded players.

**How it showed.** A headset's link dropped out, its player asked its standby, and the app was ended. When the link returned, the kernel delivered that *start*, and 7 of 8 players on other devices stopped.

**Cause.** The [first fix](dead-player-supersedes.md) took every playing hello for a living player.

**Fix.** A session that began with *start* counts as watched only once it has bid. If it never does, whoever has lost to it is told to reconnect.

**Cost.** The player in use reconnects once.

**Test.** `StandbysTest.aStartSupersedesNobodyUntilItHasBid` and `aStartThatNeverBidsHasTheLoserReconnect`.
