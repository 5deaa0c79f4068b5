# A paused picture stays blurred after a reconnection

**Found by** an independent model tester of the player library.

**How it showed.** A paused player's connection was reset. It was back at once, but the picture did not sharpen after a seek.

**Cause.** A paused bid claimed no seat, lest it take the seat from a player in use.

**Fix.** A paused bid with a window claims it with [the counter 0](dead-player-supersedes.md), which loses to any player in use.

**Cost.** A player that starts while a paused one holds the seat at another site waits up to a lease for sharp tiles.

**Test.** `RivalSessionsTest.aPictureThatIsPausedFromTheHelloOnSharpens`.
