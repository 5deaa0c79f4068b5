# The dashboard counts only one of two lost sites' viewers

**Found by** an independent model tester of the clients.

**How it showed.** Kill two sites at once that have three viewers each. All six played on at the third site, whose row said +3. When all six came from one site, it said +6.

**Cause.** `FleetState.follow` caps a neighbor's count at what one site has lost, and `takeovers` keeps the larger of two losses, not their sum.

**Fix.** A site's figure is the arrivals during any of the failovers, each counted once, up to the sum of what the lost sites can have sent it. A plain sum would count an arrival for each loss that it overlaps.

**Test.** `FleetStateTest#aSiteBetweenTwoThatAreLostCountsTheViewersOfBothOnce`.
