# A player stops for its own connection

**Found by** an independent model tester of the player library.

**How it showed.** Players knew one site by two addresses. After the site had been paused, some stopped with `SUPERSEDED`.

**Cause.** A player took a counter for its own only at the address where it had used it.

**Fix.** Each counter carries the sitting's mark. See [the player that no longer exists](dead-player-supersedes.md).

**Cost.** None is known.

**Test.** `RivalPlayersTest.itsOwnDialToAnotherAddressOfTheSiteDoesNotStopIt`.
