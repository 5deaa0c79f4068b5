# An origin with a fast clock signed with a key that sites lacked

**Found by** an independent model tester of tickets and access.

**How it showed.** An origin ten minutes ahead used a new ticket key at once, in spite of its delay of 300 s.

**Cause.** The key was dated by the operator's clock and judged by the origin's.

**Fix.** `SigningSchedule` runs the delay from the key's arrival at the origin. After a restart, that is when the file last changed there.

**Cost.** An origin that restarts just after its keys were copied again signs with the previous key for one more delay.

**Test.** `AccessTest.anOriginWhoseClockIsAheadStillWaitsOutANewKeysDelay`.
