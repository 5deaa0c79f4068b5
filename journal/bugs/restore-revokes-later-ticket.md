# After a restore, an old revocation ends a later ticket

**Found by** an independent model tester of the control log's fixes.

**How it showed.** Revoke a viewer. Stop the cluster, copy its data folder, start it, and sell that viewer a new ticket, which plays. Restore the copy. The ticket now hears that it has been revoked, while another viewer's ticket of the same sale plays. In 0.6.0 both play.

**Cause.** The sale's epoch began after the backup, so `Ancestry.sharedUpTo` does not know it and gives 0. `TicketJudge.objection` then counts every revocation of the viewer, even those in the backup itself, which came before everything that the restore lost.

**Fix.** The ticket of a viewer who was revoked before names the epoch of that revocation. All of that epoch came before the sale, and any backup with the revocation knows it. Entries from before a copy's first known epoch count as earlier too.

**What was left.** If the restore has also lost a second revocation of that viewer, with its whole epoch, the first one still ends the ticket. Nothing in the log then tells it from one that came after the restore. [A later fix](lost-second-revocation.md) mended that.

**Test.** `LogRestoreStoriesTest.aRevocationInTheBackupDoesNotEndALostTicket`.
