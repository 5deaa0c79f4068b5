# The longest waiter was passed over

**Found by** an independent model tester of places and cameras, on real processes.

**How it showed.** The first in line wanted a film with a larger base layer. Each place that came free went to somebody behind it.

**Cause.** The line called nobody while its first did not fit, and let everybody pass while nobody was called.

**Fix.** While the first in line does not fit, only a failover and viewers that have a place pass. A viewer that an empty machine could not hold is dropped from the line.

**Cost.** Up to one base layer's worth of the link stays unused while room adds up.

**Tests.** `OnePlaceTest.roomAddsUpForTheFirstInLineThoughThoseBehindItWouldFitSooner` and the one after it.
