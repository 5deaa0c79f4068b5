# `showing cancel` succeeds while a site goes on with the showing

**Found by** an independent model tester of the clients and connectors.

**How it showed.** During a showing, drop the traffic between a site and the other nodes, and run `showing cancel`. It said "gala is cancelled." and exited with 0. A second viewer then joined at that site, and the first still watched 20 s later. With no cut both were stopped. The history check allows a site to lag, but the manual says without a limit that a cancel ends the tickets and viewings.

**Cause.** `ShowingOffice.cancel` answers once the log has committed. Unlike `revoke` and `unpublish`, the command never calls `AccessClient.confirm`, so it cannot name the site.

**Fix.** After the cancel, the command reads the log and waits for every site to reach that index. It exits with 3, and names those that did not. Origins were not asked at first, which was [a mistake](cancel-passes-cut-off-origin.md).

**Test.** `ControlLogIT.aCancelNamesTheSiteThatHasNotConfirmedIt`.
