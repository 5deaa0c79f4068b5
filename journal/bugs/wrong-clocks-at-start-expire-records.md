# A site that starts under wrong clocks expires viewing records early (open)

**Found by** the model that mended [the stores' expiry](two-wrong-clocks-expire-early.md), by reading. It is shown on the site's logic, and not on real processes.

**How it shows.** A site starts while most of its own and the trace stores' clocks are far ahead. A minute later it erases records that are not due.

**Cause.** A site [notices a leap](half-saved-setting-erases-records.md) only while it runs, and takes one that came during a stop for the length of the stop.

**Rejected.** Counting no stop as age: every site that was off for some days would keep records past their time.

**Not tried yet.** A site could save the monotonic clocks of the stores' machines, and measure its stops by them as a store does.

**Test.** `RetentionTest.aSiteThatStartsWhileTheClocksAreAheadMakesNoRecordOlder`, which is expected to fail.
