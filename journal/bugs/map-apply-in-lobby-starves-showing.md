# `map apply` during a lobby starved the showing

**Found by** an independent model tester of places and cameras, on real processes.

**How it showed.** Three machines were added to a site's map while its audience waited in a lobby. The running machine's share fell to a quarter, and the audience stalled once the showing began.

**Cause.** `StarvedMachines` went by the base layers that were sent in the last second. Viewers with full buffers are sent none.

**Fix.** An edge's status has `booked_base_rate`, from the ledger, and the command goes by that. For an edge of 0.7.0 it still has only the rate that was sent.

**Cost.** Places are booked at a show's largest base layer, so the command refuses somewhat sooner.

**Tests.** `StarvedMachinesTest` and `OnePlaceTest.theStatusCountsTheBaseLayersOfViewersWhoAreSentNothing`.
