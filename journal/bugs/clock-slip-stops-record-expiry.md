# Clocks that are behind for a moment stop the expiry of viewing records

**Found by** an independent model tester of the trace stores, before the release.

**How it showed.** The clocks were 40 days behind for 25 s, and were put right. Records that were due then stayed.

**Cause.** The [first guard against leaps](half-saved-setting-erases-records.md) kept one allowance for all records, and took the return from a slip for a leap ahead.

**Fix.** Each day's records have [a measured age of their own](wrong-clocks-at-start-expire-records.md).

**Rejected.** Forgetting a slip once the clocks are back would erase at once the records that were dated during it.

**Cost.** The records of a date that the clocks slip back to count their age anew.

**Test.** `RetentionTest.clocksThatWereBehindForAMomentDelayNothing`.
