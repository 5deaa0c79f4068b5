# Queries on a hung disk silence an edge's cluster port

**Found by** an independent model tester of floods.

**How it showed.** With one file of records hanging, four runs of `lumen viewings` left an edge of four cores unable to answer `/health` or confirm a revocation.

**Cause.** The reads ran on virtual threads, and a read that hangs in the kernel keeps its carrier.

**Fix.** They run on four platform threads, for ten minutes at most. A further query waits for 3 s and hears 503.

**Test.** `EdgeServerTest.queriesForRecordsOnAHungDiskAreFewAndSilenceNoOtherRoute`.
