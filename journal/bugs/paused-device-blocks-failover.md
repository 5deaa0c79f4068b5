# A paused headset keeps the one in use from failing over

**Found by** an independent model tester of the player library.

**How it showed.** The headset in use lost its site, and stopped at the neighbor, where a paused one had a session.

**Cause.** The paused session had the higher counter.

**Fix.** A playing hello beats a paused session. See [the player that no longer exists](dead-player-supersedes.md).

**Cost.** None is known.

**Test.** `RivalSessionsTest.aPausedSessionGivesWayToAPlayerWithALowerCounter`.
