# An order for next week put tonight's show behind others

**Found by** a model that read the code for the [rate of a timed order](timed-rate-depends-on-order.md).

**How it showed.** A show was wanted in an hour and, by a second order, in a week. Another was wanted in a day, and was fetched first.

**Cause.** A job took its place in the line from its show's latest order. That was the only one, until [orders for several times](second-order-drops-the-first.md) could stand together.

**Fix.** It goes by the earliest `--by` of all the show's orders, as the plan does.

**Test.** `WarmIT.aShowIsAsUrgentAsItsEarliestOrder`.
