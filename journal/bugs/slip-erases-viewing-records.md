# A slip in one machine's file erased its viewing records (fixed)

**Found by** an independent model tester of the operator's tools. One file said `keep_traces_days: 9` in place of 90 for 90 s. The traces stayed, but that site's records of 20 days were gone for good, with the plays that they prove.

**Cause.** A site went by its own setting once that had stood for a minute. Stores wait for a second store's vote.

**Fix.** The stores' answers about the time already carry their setting. A site now keeps records for the longer of its own setting and the shortest that two stores agree on.

**Cost.** A shorter setting erases records only once it has reached two stores as well.

**Test.** `StoreClocksTest.recordsAreKeptForLessOnlyOnceTwoStoresSaySoToo`.
