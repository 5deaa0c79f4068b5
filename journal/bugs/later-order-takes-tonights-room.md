# An order for a later day takes the room of tonight's, with status 0

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a disk for one show, one was ordered with `--at`, and `--by` in an hour. Before it began, another was ordered with `--no-wait`, and `--by` in two days. Both commands exited with 0, and the first show was never fetched. With the second `--by` in two hours, the command exits with 3.

**Cause,** by reading. `Warmer.foresee` looks only at the moment of the new order's `--by`, when the first order has lapsed.

**Open.**
