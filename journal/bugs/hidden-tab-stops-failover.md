# A background tab keeps the watched one from failing over

**Found by** an independent model tester of the browser viewer.

**How it showed.** The watched tab's site was killed, and the tab stopped at the neighbor, where the hidden one had a session.

**Cause.** A hidden tab is [a paused player](paused-device-blocks-failover.md).

**Fix.** See [the player that no longer exists](dead-player-supersedes.md).

**Cost.** None is known.

**Test.** `RivalSessionsTest.aPausedSessionGivesWayToAPlayerWithALowerCounter`.
