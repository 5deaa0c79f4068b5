# After a restore, an old revocation ends a later ticket

**Found by** an independent model tester of the control log's fixes.

**How it showed.** Revoke a viewer. Stop the cluster, copy its data folder, start it, and sell that viewer a new ticket, which plays. Restore the copy. The ticket now hears that it has been revoked, while another viewer's ticket of the same sale plays. In 0.6.0 both play.

**Cause.** The sale's epoch began after the backup, so `Ancestry.sharedUpTo` does not know it and gives 0. `TicketJudge.objection` then counts every revocation of the viewer, even those in the backup itself, which came before everything that the restore lost.

**Open.**
