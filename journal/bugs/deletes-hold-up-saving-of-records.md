# Deletes of viewers held up the saving of records

**Found by** an independent model tester of limits.

**How it showed.** Beside deletes, a crash lost 20 s and more of records, where 5 s were promised.

**Cause.** Each round read all files for a new delete before it saved, and a save was due every five rounds.

**Fix.** Erasing goes in steps of one file, and each step queues behind the saves that are due. One thread still changes all files.

**Cost.** None.

**Test.** `ViewingsTest.noRoundWaitsForADeleteToReachAllFiles`.
