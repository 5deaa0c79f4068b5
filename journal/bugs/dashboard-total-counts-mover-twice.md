# The dashboard's total counted a moving viewer twice

**Found by** CI: `DashboardNetworkIT` saw 13 viewers of 12, once.

**How it showed.** That run left no record. In six runs with each round's answers written out, the sum of the sites passed 12 in one round, when it was 14, and the median hid that. So the cause below is from reading and from unit tests, and the failure itself was not repeated.

**Cause.** [The median of three rounds](dashboard-total-dips-in-moves.md) assumes that a viewer counts at two sites for one round. It can for longer. An answer that straddles a move stands for another round if the next is late, which was so for about one answer in twelve. And a site that does not hear a viewer leave counts it for 4 s.

**First fix.** The total passes its height of the last 5 s only once the new one has lasted that long. Viewers who come back after a dip count at once.

**Its first form repeated every dip 5 s later,** as an independent model tester of it showed. It went by the highest total that had lasted, and none has for 5 s after a dip. It now goes by the highest that was shown. The test had looked only before and after the echo.

**Its cost.** Newcomers reached the total after 5.5 s, not 0.5 s. The rows are as quick as before.

**The same runs showed a mistake in the test.** It demanded that all whom the page last saw at the cut-off site be taken in. On crowded cores, players leave their cold home and go back 10 s or more later, and in two runs one did so just at the cut. The test then allowed for as many as the players' record shows away from home there, which is mostly none.

**Fix.** A delay only makes the double count unlikely: no sum of counts can tell a mover from a newcomer. Each edge now lists a number for each viewing, the same at every site, and the total is the size of their union.
That replaces the median, the delay, the allowance for joining viewers and the guess at a frozen site's. It also makes [takeovers](dashboard-mixes-takeovers.md) exact, so `DashboardNetworkIT` again demands that all who were lost are taken in.

The number is 48 bits of a hash of the viewing's random id, the show and the viewer. A hash of the name alone would be known from the hello, but would let the holder of the metrics token test who is watching.
So a player counts from its first report, or after 5 s without one, when no other site still has it. A viewing that has moved or lost its connection is listed for 3 s more, or the total would dip; a second reader found that the first form forgot the latter. A status grows by about 16 bytes a viewer, and only when the dashboard asks.

**Not chosen,** on paper. A sketch such as HyperLogLog is smaller, and not exact. Counting each site's recent arrivals gives only bounds.

**Test.** `FleetStateTest#aViewerThatMovesCountsOnceInEveryRoundHoweverLongTwoSitesHaveIt` and `#viewersThatLeaveComeBackOrJoinCountAtOnce`; `HeldReportsTest#aViewingHasOneNumberAtEverySiteAndKeepsItForAWhileAfterAMove`.
