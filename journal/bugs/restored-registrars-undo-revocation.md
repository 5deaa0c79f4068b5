# Restored registrars, or a new first group, undo a revocation

**Found by** an independent model tester of the control log.

**How it showed.** Three registrars were put back from a backup and started before the other nodes. A viewer whose revocation every origin and site had on disk played again. The same happened after a change of the first group, if only a site had the revocation.

**Cause.** The members compared their log only with the nodes that answered, and then rebuilt it as if the operator had said `--skip-silent`. A follower took any snapshot with a higher index in place of its own copy.

**Fix.** A rebuild that nobody asked for waits for every origin and site. As a second guard, the log notes whether a generation began on the operator's word, and a follower gives up entries only for one that did.

**Rejected.** Skipping a silent node after a timeout: it alone may hold the revocation.

**Cost.** A dead site holds up a restore or a new group until `control rebuild --skip-silent`.

**Tests.** `LogRestoreStoriesTest.restoredMembersThatStartFirstWaitForTheFollowers` and `aNewGroupWaitsForTheSiteThatAloneHasAChange`.
