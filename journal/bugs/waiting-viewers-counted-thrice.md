# 24 waiting viewers read as 72

**Found by** an independent model tester of monitoring.

**How it showed.** With both origins frozen, each viewer also tried two neighbors, and the dashboard added up the three sites.

**Cause.** A site's `viewers` counts every place that it holds.

**Fix.** The status also has `trying`, those that have not bid there, and the dashboard leaves them out. A viewer bids at one site at a time.

**Cost.** A viewer that no site has welcomed is not in the dashboard's count, and shows as [stalled time](late-start-is-no-stall.md).

**Test.** `DashboardTest.viewersThatAreOnlyTryingASiteAreNotCounted` and `SiteMonitoringTest.aViewerThatIsKeptWaitingCountsAsStalledAndAsOnlyTrying`.
