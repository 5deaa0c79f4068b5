# An order for next week cancels the same show's order for tonight

**Found by** an independent model tester of the operator's tools.

**How it showed.** A show was ordered with `--at` for tonight, and then for next week. Both commands said that the sites would warm it, and exited with 0. Tonight nothing was fetched, and the list was empty, with status 0.

**Cause,** by reading. `PlacementState.ordersAfter` removes any order of the same show and edges, whatever its times. Neither the command nor the manual says so.

**Fix.** An order with `--at` or `--by` carries those times as a label among its edges, so the log takes it for another order. Only one with the same times and sites replaces it. A later order that is in force still sets the rate of a warming that is under way.

**Other ways.** A new rule in `ordersAfter` would change what stored entries do. Registrars of 0.6.0 would skip a new field, and then hold other orders than their peers. One order that spans both dates would pin the show all week.

**Cost.** To move an order, the operator cancels it first. A timed order for all sites lists every edge's id, for edges of 0.6.0.

**Test.** `WarmIT.ordersOfOneShowForDifferentTimesAllStandAndTheLatestSetsTheRate`.
