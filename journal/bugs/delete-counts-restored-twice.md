# A delete counts restored chunks twice

**Found by** an independent model tester of the operator's tools.

**How it shows.** After a group was added and a backup restored, `traces delete` said that 30 chunks had gone where the export had 24. Nothing is lost or left behind.

**Cause.** A restore puts each chunk in the group that today's hash picks, also if another group holds it, and a delete adds up the groups' counts.

**Fix.** If several groups have chunks to delete, the command first counts them by a merged read. A show's count stops at 100,000, and is printed as "at least". Stores of version 0.4.0 cannot list their shows, so the command finds them by reading the first page of each.

**A first version** gave up the merged read from 100,000 chunks on, where the sum could still count a chunk twice. It also added up the groups while a store was of version 0.4.0.

**Cost.** Such a delete first fetches those chunks (not timed). The second copies still take disk.

**Test.** `TraceStoresIT.aChunkInTwoGroupsIsCountedOnce`, `MergedReadTest` for the limit, and `OldStoresTest`.
