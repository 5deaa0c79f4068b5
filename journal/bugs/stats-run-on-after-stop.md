# A stopped player's position runs on

**Found by** an independent model tester of the player library.

**How it showed.** After `SUPERSEDED`, `stats()` went on through the buffer and then counted a stall, and `ended()` could turn true.

**Cause.** Every call advanced the playhead, closed or not.

**Fix.** A closed player neither advances nor seeks.

**Cost.** None is known.

**Test.** `TraceKeepingTest.aPlayerThatHasStoppedKeepsItsPositionAndItsCounts`.
