# A cache metric appears only with the first viewer

**Found by** an independent model tester of monitoring.

**How it showed.** `lumen_cache_misses_total` was missing when an edge became ready, so its first rise did not show as one.

**Cause.** Each show made the counters when it was opened.

**Fix.** The cache makes them as it starts.

**Cost.** None.

**Test.** `SiteMonitoringTest.metricsAreDeclaredOnceAndFromTheStartAndTheRecentClearingEndsWithTheViewers`.
