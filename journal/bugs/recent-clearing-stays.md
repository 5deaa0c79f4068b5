# The clearing of the last second outlasts the viewers

**Found by** an independent model tester of monitoring.

**How it showed.** `lumen_site_recent_clearing_ms` kept its last value after everybody had left.

**Cause.** It was the longest of the last 40 timed ticks, and an empty site's ticks are not timed.

**Fix.** Such a tick counts as 0 among the recent ones.

**Cost.** None.

**Test.** `SiteMonitoringTest.metricsAreDeclaredOnceAndFromTheStartAndTheRecentClearingEndsWithTheViewers`.
