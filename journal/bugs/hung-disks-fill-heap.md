# Disks that hung together filled an edge's heap

**Found by.** An independent model tester of overload.

**How it showed.** An edge with 32 cache folders that all hung ran out of memory under 64 viewers.

**Cause.** Each disk could queue 64 MB on the heap, even one that was known to hang.

**Fix.** All disks share 128 MB. A hung disk is offered nothing, and while another is well it drops the writes that it has not begun.

**Other ways.** An equal share for each disk would be 4 MB of 32, which is less than one segment.

**Cost.** A site with more than two busy disks skips writes sooner.

**Test.** `DiskTierTest.disksThatHangTogetherShareOneBoundOnTheirQueues` and `DiskThreadsTest`.
