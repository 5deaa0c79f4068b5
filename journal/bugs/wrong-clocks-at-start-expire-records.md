# A site that starts under wrong clocks expires viewing records early

**Found by** the model that mended [the stores' expiry](two-wrong-clocks-expire-early.md), by reading.

**How it showed.** A site started while most of its own and the trace stores' clocks were far ahead. A minute later it erased records that were not due.

**Cause.** A site noticed a leap only while it ran, and took one that came during a stop for the length of the stop.

**Fix.** A site keeps a `MeasuredTime` as a store does, and the stores tell it their monotonic clocks along with their deletes. It saves when each date was last in use. A day's records go only when both their date and that measured age say so.

**Rejected.** Counting no stop as age: every site that was off for some days would keep records past their time.

**Cost.** A stop in which the site's machine and those of the stores that it hears all reboot does not count. A site writes a small file each minute. Records from before the upgrade have no measured age, so the clocks of the first start after it decide theirs.

**Test.** `RetentionTest.aSiteThatStartsWhileTheClocksAreAheadMakesNoRecordOlder`.
