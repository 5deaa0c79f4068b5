# A delete counts restored chunks twice

**Found by** an independent model tester of the operator's tools.

**How it shows.** After a group was added and a backup restored, `traces delete` said that 30 chunks had gone where the export had 24. Nothing is lost or left behind.

**Cause.** A restore puts each chunk in the group that today's hash picks, also if another group holds it, and a delete adds up the groups' counts.

**Fix.** If several groups have chunks to delete, the command first counts them by a merged read. From 100,000 chunks on, or while a store of version 0.4.0 cannot list its shows, it still adds up the groups.

**Cost.** Such a delete first fetches those chunks (not timed). The second copies still take disk.

**Test.** `TraceStoresIT.aChunkInTwoGroupsIsCountedOnce`.
