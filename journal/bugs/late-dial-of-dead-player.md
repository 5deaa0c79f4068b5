# The delayed hello of a player that has been ended stops the one in use

**Found by** reading the fix for [a dead player that stops a living one](dead-player-supersedes.md). An independent model tester of that fix read the same of a hedge by a fresh dial.

**How it showed.** A player dials a site, its hello is held up in the network, and its app is ended. Another player of the viewer begins at that site. When the hello arrived with a higher counter, the site told the living player *superseded*, and it stopped. The tests show the site's part; it was not seen on real processes.

**Cause.** A playing hello counted as a living player for 1 s, before any bid had proved it.

**Fix.** No session is watched until it has bid, which a player does only after its welcome. The loser's session still ends at once, but its goodbye is held back: it is *superseded* when the winner bids, and *idle* if the winner has ended or has not bid within 1 s.

**Wrong turns.** Telling the loser *idle* at once was tried earlier. It then dials again with a higher counter, and two living players take turns. Serving the loser until the winner bids was given up on paper: every player that rejoins its own site would wait a round trip more for its base layer.

**Cost.** A loser hears a round trip later. After a dead player's hello, the living one plays from its buffer for 1 s, and reconnects.

**Test.** `RivalSessionsTest.theHelloOfAPlayerThatNeverBidsStopsNobody`, and the three after it.
