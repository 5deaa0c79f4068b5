# A rush of large orders ends an origin

**Found by** an independent model tester of the control log.

**How it showed.** 600 valid orders of 5,000 viewers came at once, and the origin ran out of memory.

**Cause.** Tickets were counted only as they came to be signed. Before that, each order had been parsed and had waited for the log.

**Fix.** `OrderRoom` counts an order's bytes before it is parsed, and its tickets just after. Both count until the answer has been written, since a storefront may be slow to read that.

**Cost.** An origin answers 503 beyond 16 MiB of orders, which is 16 of the largest.

**Test.** `LaggingOriginTest.ordersThatWaitForTheLogAreBoundedBeforeTheyAreParsed`.
