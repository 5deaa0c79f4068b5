# An order for next week cancels the same show's order for tonight

**Found by** an independent model tester of the operator's tools.

**How it showed.** A show was ordered with `--at` for tonight, and then for next week. Both commands said that the sites would warm it, and exited with 0. Tonight nothing was fetched, and the list was empty, with status 0.

**Cause,** by reading. `PlacementState.ordersAfter` removes any order of the same show and edges, whatever its times. Neither the command nor the manual says so.

**Open.**
