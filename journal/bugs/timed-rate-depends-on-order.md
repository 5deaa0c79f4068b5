# An order with `--at` does not set its rate if another was given after it

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** A show was ordered with `--at` and `--mbps 400`, and then at once with `--mbps 2`. Both orders stood. When the time came, the site went on at 2 Mbps. With the two commands swapped, the rate rose.

**Cause.** `Claim.latest` chooses by when an order comes into force, but `Warmer.startWork` restarts a running job only for an order that was given later.

**Fix.** One comparison, `WarmOrder.isLaterThan`, now says everywhere which of two orders is the later. A job is started again when its show has a later order, or another rate. A command that waits is told the progress of any job whose order is not earlier than its own.

**Not enough.** Changing `startWork` alone. A command that waits asks four times a second, and would have taken the job back each time for its own order.

**Test.** `WarmIT.aTimedOrderSetsItsRateThoughAnotherWasGivenAfterIt`.
