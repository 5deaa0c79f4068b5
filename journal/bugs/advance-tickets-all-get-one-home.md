# Advance tickets that were sold one at a time all got one home

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** Three idle sites had 10 places each. Thirty tickets for the next day's showing were sold a second apart, and all named the same home.

**Cause.** The router forgot an advance sale at a site's next news, as it does a viewer who is on its way. But no news counts a ticket that has not opened.

**Fix.** `AdvanceSales` counts homes by the hour in which their tickets open. As before, they only [raise the price for each other](advance-sale-closes-empty-site.md).

**Cost.** Up to 4 kB of an origin's memory for each machine of the fleet. Each origin counts by itself, and begins anew at a restart or a change of the map.

**Test.** `RouterTest.oneThatGoesOnForLongSpreadsItsTicketsAsOneOrderDoes`.
