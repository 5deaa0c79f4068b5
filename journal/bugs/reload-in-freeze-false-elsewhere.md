# A reload while the site is frozen ends in "You are watching somewhere else"

**Found by** an independent model tester of the browser viewer.

**How it showed.** The reloaded page played at another site, and stopped when its home thawed.

**Cause.** Home still had the old page's session, with a higher counter and a backlog of bids.

**Fix.** See [the player that no longer exists](dead-player-supersedes.md).

**Cost.** None is known.

**Test.** `RivalSessionsTest.aBacklogOfBidsSupersedesNobody` and `RivalPlayersTest.aSiteThatItDoesNotBidAtDoesNotStopIt`.
