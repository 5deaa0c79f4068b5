# The delayed hello of a player that has been ended stops the one in use

**Open.**

**Found by** reading the fix for [a dead player that stops a living one](dead-player-supersedes.md).

**How it shows.** A player dials a site, its hello is held up in the network, and its app is ended. Another player of the viewer begins at that site. When the hello arrives with a higher counter, the site tells the living player *superseded*, and it stops. The test shows the site's part; it has not been seen on real processes.

**Cause.** A playing hello counts as a living player for 1 s, before any bid has proved it.

**Why it is open.** Waiting for a bid, as [a *start* does](late-start-of-dead-player.md), was tried for hellos too, and the loser of two living players was then no longer told. A fix must hold the loser's goodbye back until the winner has bid, and a site keeps only one session for a viewer.

**Test.** `RivalSessionsTest.theHelloOfAPlayerThatNeverBidsStopsNobody`.
