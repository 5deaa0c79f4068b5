# Wrong clocks brought an unpublished show back, or deleted a new copy

**Found by.** The model that built unpublishing, which noted it as a limit.

**How it showed.** With the origins down and the storage out of reach, `unpublish` could not pass the stamp of a publisher whose clock was ahead. In the other order, a copy that was published with no node up was deleted.

**Cause.** Two commands that shared no node and no storage were ordered by their clocks.

**Fix.** Origins put the stamps of the shows on sale in the access rules, and `unpublish` passes those. An origin that hears of an unpublishing only later, and finds a copy newer than the one that it last read, neither deletes nor sells it. `shows` names it, and either command settles it. [A later fix](clocks-order-unseen-copy.md) covers copies that no origin has read.

**Other ways.** At first the origin also kept a copy whose stamp `unpublish` had read and passed, which a test in `OddBucketIT` caught. A serial just above the stamp now counts as such a reading.

**Cost.** A show that is published again and then unpublished, all while an origin is down, stays on that origin's disk until `unpublish` is repeated.

**Test.** `RepublishIT.aCopyThatWasOnSaleGoesThoughItsClockWasAheadAndNothingCanReadIt` and `aCopyThatOnlyClocksCallOlderThanItsUnpublishingIsKeptAndNamed`.
