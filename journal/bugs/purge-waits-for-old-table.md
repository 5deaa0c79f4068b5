# A purge waits ten minutes for a table that nobody removes

**Found by** the campaign's plan `deletes`, in which one store had not finished after 90 s. An independent model tester of the trace stores found the cause.

**Cause.** RocksDB looks for obsolete tables when a flush or a compaction ends. A read that is under way then keeps them, and nothing looks again when it ends. The purge only watched for the tables to go, and its own flush came after that.

**Fix.** At each turn of the wait, it turns the engine's file deletions off and on, which makes it look.

**Test.** `PurgeTest.aRewriteEndsThoughAReadHeldItsOldTables`.
