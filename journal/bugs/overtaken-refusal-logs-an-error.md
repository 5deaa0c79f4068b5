# A healthy registrar logs an error as the log begins

**Found by** `OperatorIT`, which allows no error in a healthy cluster's log, in one whole run.

**How it showed.** A new cluster on busy cores went through three terms in four seconds. The leader then logged "Cannot decrement next index: 1 below match index: 1". The log worked on, and so did the rest of the test.

**Cause.** By reading: Raft's messages travel as separate requests, so a member's refusal can arrive after its later acceptance. The library ignores such a refusal, and logs it as an error.

**Fix.** That class of the library, which has no other error, no longer logs. A member that really lacks entries still says so in `status`.

**Test.** None that is exact; the race was not reproduced.
