# One link plays in two windows while the registrars are down

**Found by** an independent model tester of the browser viewer.

**How it showed.** With two of three registrars frozen, both windows went on playing.

**Cause.** Only a player that had had the seat gave way, and nobody could have it.

**Fix.** A player also gives way once its site has said that it cannot reach the registrars.

**Cost.** None. [Players at two sites](two-sites-play-one-link.md), and [which of the two goes on](new-player-stops-without-registrars.md), were mended afterwards.

**Test.** `RivalPlayersTest.itGivesWayWhileTheRegistrarsAreDown`.
