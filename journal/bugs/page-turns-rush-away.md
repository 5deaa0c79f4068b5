# The server of the viewer's page hangs up on a rush

**Found by** an independent model tester of floods.

**How it showed.** Of 600 viewers who opened their links within 2 s, many got no answer.

**Cause.** The dashboard, which serves the page, took 256 connections, with a backlog of 50.

**Fix.** It takes 4,096. The JDK allows each 380 kB of headers, which would then fill the heap, so that is now 16 KiB.

**Test.** `DashboardTest.aRushOfViewersAllGetThePage`.
