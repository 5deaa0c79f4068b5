# A paused registrar adds over 3 s to a revocation

**Found by** the history check's story `waits`, once, with 3.6 s. It pauses each member just after the one before has resumed. That run's logs were not at hand, so it is not proved that the cause below was the one.

**Cause.** A member that resumes far behind stops voting, and joins again by asking both others. It waited 0.7 s for the paused one, on top of the election, while every commit needed its vote.

**Fix.** A member that is sure of its disk, and only behind, asks the leader alone.

In the log's simulation, 450 such pauses were played for each row. The times run until all followers had a change.

| Changes that the resumed member missed | Median, ms | Longest, ms |
|---|---|---|
| 5 | 1,674 | 2,577 |
| 60, before the fix | 2,255 | 3,256 |
| 60, after it | 1,726 | 2,446 |

**Test.** `LogStoriesTest.nothingStopsForThreeSecondsWhenAMemberIsPausedJustAsAnotherResumesFarBehind`.
