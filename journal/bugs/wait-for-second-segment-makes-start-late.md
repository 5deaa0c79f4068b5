# A start whose segment had come in time waited for the next

**Found by** the project's random schedules. In seed 71,002,856 a viewer waited 212 ms for a segment whose base layer was there.

**Cause.** At a site that is short of CPU, [an overdue start waits for its second segment](short-of-cpu-stalls-admitted.md). A first segment that came in the last 30 ms was still being decoded when it was due, so the start counted as overdue. A wait that promise 3 allows became one that it does not.

**Fix.** The rule applies only if the first segment's last byte came after the start was due.

**Cost.** Such a start can stall before its second segment, as any start that is on time can.

**Test.** `StrainedSitesTest.norDoesOneWhoseSegmentHasComeInTimeAndIsStillBeingDecoded`. Another viewer of that seed [still starts late](fault-in-first-seconds.md#fresh-seeds).
