# Among dear sites, the router chooses the first in the cluster file

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Give `s1` in Madrid and `s2` in Oslo `link_mbps: 50` and `capacity: 31`, with `steering: off`. Let 25 and 18 viewers play there, and sell a ticket in Oslo. It went to `s1`, at a price of 0.73 and a detour of 32 ms, past `s2` at 0.52. With 9 and 6 viewers it went to `s2`.

**Cause.** `Router.Weighing.of` caps every cost at 60, and sites at the cap tie. A price of 0.4 reaches it. By the formula, so can one of 0.23 at a site that holds only other shows, which is below that of a full site at the default capacity.

**Fix.** Costs above 30 are squeezed in under 60, which keeps their order. A first try broke ties by price, which would have ignored distance and content.

**Test.** `RouterTest.ofVeryDearSitesTheNearestAndCheapestStillWins`.
