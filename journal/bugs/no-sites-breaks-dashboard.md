# A half-copied cluster file broke the dashboard for good

**Found by** an independent model tester of monitoring.

**How it showed.** For 3 s the file ended just before `sites:`. The dashboard stopped polling, and kept a replaced credential.

**Cause.** Its one thread died looking for the busiest of no sites.

**Fix.** A file without sites is an ignored edit. Any other bug [ends `lumen dashboard`](dead-thread-in-ready-node.md).

**Test.** `DashboardTest.aFileThatIsCutOffBeforeItsSitesIsIgnored`.
