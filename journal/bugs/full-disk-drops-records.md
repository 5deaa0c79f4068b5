# A full disk drops viewing records, and keeps a deleted viewer's

**Found by** an independent model tester of tickets and viewing records.

**How it showed.** Forty viewers left while an edge's disk was full, and none had a record afterwards. A viewer who was deleted meanwhile stayed on the disk.

**Cause.** Records were taken out of memory before the write that failed. A delete needed room for a copy of each file.

**Fix.** Records wait in memory, where queries find them, until a write succeeds. A failed append is taken back. If a file cannot be copied, a delete overwrites the unwanted lines with spaces.

**Cost.** Up to 131,072 records, about 60 MB, wait in memory. Further ones count in `lumen_viewings_doubted_total`. A crash while the disk is full loses those that wait, and a copy-on-write file system needs room even to overwrite.

**Test.** `ViewingsTest.recordsWaitForADiskThatTakesNone` and `aDeleteNeedsNoRoomForANewFile`.
