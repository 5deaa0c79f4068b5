# A superseded player gave its trace up

**Found by** an independent model tester of the core, on real processes.

**How it showed.** A viewer went on at a second device while the stores were down. The first device never sent its trace again, not even when it was closed after their return.

**Cause.** It had one round of the sites, and nothing began another.

**Fix.** For a superseded player, every camera is an [earlier one](closing-drops-earlier-cameras-trace.md): it has rounds with growing rests, and a fresh one at the close.

**Cost.** Each round may end the other device's standby at a site, which then dials again.

**Tests.** `CamerasTest.aSupersededPlayerWhoseRoundsHaveFailedTriesAgainAsItLeaves` and `RivalPlayersTest.itTriesEachSiteOnceForThatAndThenAfterEverLongerRests`.
