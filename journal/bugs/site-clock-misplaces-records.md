# A site's wrong clock hides or deletes its viewing records

**Found by** an independent model tester of tickets and viewing records.

**How it showed.** With a site two hours behind, `--since 1h` found nothing. A start with the clock 40 days ahead deleted every record.

**Cause.** Records were dated, skipped and expired by one machine's clock, and by the times of their files.

**Fix.** The trace stores tell their time with each list of deletes. A site goes by the median of theirs and its own, and expires nothing until it has heard them. A query skips files by the day in their names.

**Rejected.** Shifting a query by the site's present error misplaces whatever was written under another error. The origins' clocks are at hand too, but two of them give no majority.

**Cost.** A query for the last hour reads up to two days of files. A site that has heard no store since it started dates records by its own clock, and removes them only to stay within its bytes.

**Test.** `DeleteWatchTest.oneWrongClockDoesNotMoveTheTime`, `ViewingsTest.aClockThatNobodyConfirmsExpiresNothing` and `aRecordIsFoundWhateverTimeTheDiskGaveItsFile`.
