# No stall is counted while nobody can start

**Found by** an independent model tester of monitoring.

**How it showed.** With both origins frozen, 24 viewers waited 50 s for a show that no site had. No metric moved and no alert fired until the origins were back.

**Cause.** A site asked for reports only after a bid, which needs a welcome, which needs the show.

**Fix.** A player names the new ability `wait`. A site that cannot welcome it asks for a report every 2 s, and the player answers one such site at a time. A viewer who gives up now has a record too.

**Rejected.** A site could time the wait itself, but a viewer waits at three sites at once and later reports the same stall. Asking every reporting player would make a released one stop reporting to the site where it plays.

**Cost.** Players of version 0.4 still report such a wait only afterwards.

**Test.** `SiteMonitoringTest.aViewerThatIsKeptWaitingCountsAsStalledAndAsOnlyTrying` and `ReportingTest.aSiteThatKeepsThePlayerWaitingHearsOfTheLateStartWhenItAsks`.
