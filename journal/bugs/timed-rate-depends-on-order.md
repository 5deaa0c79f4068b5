# An order with `--at` does not set its rate if another was given after it

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** A show was ordered with `--at` and `--mbps 400`, and then at once with `--mbps 2`. Both orders stood. When the time came, the site went on at 2 Mbps. With the two commands swapped, the rate rose.

**Cause,** by reading. `Claim.latest` chooses by when an order comes into force, but `Warmer.startWork` restarts a running job only for an order that was given later.

**Open.**
