# A rebuild beside a working log loses later revocations

**Found by** an independent model tester of the control log.

**How it showed.** A firewall kept two registrars from dialing the first, whose status said that the log had failed. `control rebuild` went ahead. The other two went on confirming revocations, which all nodes dropped once the firewall was mended.

**Cause.** The member went by its own view of the leader, and changed only itself. A higher generation wins whenever it is heard.

**Fix.** Without `--from`, a rebuild is refused if any member names a leader. That check alone leaves a race, since the others can elect one just after they have answered. So a rebuild first halts them. A halted member takes back the seal of its disk, and so waits for both others, also after a restart, until none is rebuilding.

**Rejected.** A halt that ends after a time: the first member may have written the new generation just before it was cut off.

**Cost.** A rebuild that is cut off halfway leaves the log down until all three members reach each other.

**Tests.** `LogRestoreStoriesTest.aMemberThatHearsNoLeaderRebuildsNothingBesideOne` and `whatIsConfirmedAfterARebuildWasCutOffHalfwayStays`.
