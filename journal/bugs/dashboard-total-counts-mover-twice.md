# The dashboard's total counted a moving viewer twice

**Found by** CI: `DashboardNetworkIT` saw 13 viewers of 12, once.

**How it showed.** That run left no record. In six runs with each round's answers written out, the sum of the sites passed 12 in one round, when it was 14, and the median hid that. So the cause below is from reading and from unit tests, and the failure itself was not repeated.

**Cause.** [The median of three rounds](dashboard-total-dips-in-moves.md) assumes that a viewer counts at two sites for one round. It can for longer. An answer that straddles a move stands for another round if the next is late, which was so for about one answer in twelve. And a site that does not hear a viewer leave counts it for 4 s.

**Fix.** The total passes its height of the last 5 s only once the new one has lasted that long. Viewers who come back after a dip count at once.

**The first fix repeated every dip 5 s later,** as an independent model tester of it showed. It went by the highest total that had lasted, and none has for 5 s after a dip. It now goes by the highest that was shown. The test had looked only before and after the echo.

**Cost.** Newcomers reach the total after 5.5 s, not 0.5 s. The rows are as quick as before.

**Test.** `FleetStateTest#aViewerThatMovesBetweenTwoSitesAnswersCountsOnceWhileTheFirstAnswerStands` and `#aViewerCountsOnceUntilTheSiteThatItLeftUnheardDropsIt`. Both gave 13 without the fix.

**The same runs showed a mistake in the test.** It demanded that all whom the page last saw at the cut-off site be taken in. On crowded cores, players leave their cold home and go back 10 s or more later, and in two runs one did so just at the cut. The test now allows for as many as the players' record shows away from home there, which is mostly none.
