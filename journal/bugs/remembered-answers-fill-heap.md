# Revocations for a title with many versions end the origins

**Found by** an independent model tester of the control log.

**How it showed.** After 4,500 revocations for a title with 150 versions, the origins ran out of memory, and could not start again.

**Cause.** The command looks the versions up by a change, whose result lists them all. Every node kept the last 8,192 results whole, to answer repeats.

**Fix.** All ids are kept, but only the newest 4 MB of long results. A repeat whose result is gone hears that its outcome is unknown. A snapshot of 0.6.0 is trimmed as it is read, and replaced at the next change.

**Rejected.** Forgetting ids by bytes would change which stored entries act.

**Test.** `ControlStateTest.onlyTheNewestLongResultsAreKeptButNoRepeatActs`.
