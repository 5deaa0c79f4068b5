# Sites and origins were ready before they had the control log

**Found by** independent model testers of upgrades and of large logs.

**How it showed.** In an upgrade from 0.5.0 with one site down, every restarted node was ready, though no site admitted anybody. So the restarts went on to the last site. Separately, an origin was ready 8 to 10 s before it had merged 99,000 old revocations.

**Cause.** A site that had not caught up was called ready after 10 s, so that viewers with passes would have a site. But it refuses passes too. An origin's readiness looked only at its storage.

**Fix.** A follower is not ready until it has caught up, and an origin not until the log has its old file. One that later loses the leader only warns, as before.

**Test.** `LogReadinessTest.aFollowerIsNotReadyUntilItHasCaughtUpAndThenStaysSo`, and `ReadinessTest`.
