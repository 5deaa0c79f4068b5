# An edge declares a metric twice

**Found by** an independent model tester of monitoring.

**How it showed.** `promtool check metrics` refused an edge's metrics.

**Cause.** A status field becomes a metric unless its name is taken, and a timer's name was compared without its `_seconds`.

**Fix.** Names are compared as Prometheus sees them.

**Cost.** None.

**Test.** `SiteMonitoringTest.metricsAreDeclaredOnceAndFromTheStartAndTheRecentClearingEndsWithTheViewers`.
