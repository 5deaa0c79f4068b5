# Two players that open at once end up in another region

**Found by** an independent model tester of the viewer's page.

**How it showed.** One link was opened twice at once. In 2 of 4 tries the winner made 5 moves, and played from another region.

**Cause.** Until it has its seat, each player passes the other and dials home again. That used up the five dials for near sites. A player that has once been served has more for refuges, and took those. This was read from the code, and shown with scripted sites.

**Fix.** A player that passes a rival is a newcomer again, with one budget for all sites. The wait for the next dial lets one of them win its seat.

**Cost.** Such a start may take a second longer. The moves still count.

**Test.** `RivalPlayersTest.oneThatOpensTogetherWithItsRivalDoesNotFleeToAnotherRegion`.
