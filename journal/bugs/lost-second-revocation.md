# When a restore lost a viewer's second revocation, the first ended a later ticket

**Found by** a model, by reading its own [fix for one revocation](restore-revokes-later-ticket.md).

**How it showed.** Revoke a viewer, back up, restart, revoke her again, sell her a ticket, and restore. The ticket heard that it was revoked. In 0.6.0 it plays.

**Cause.** The state keeps only a viewer's last revocation, so the ticket named only that one's epoch, which the backup did not know.

**Fix.** A ticket names a list of epochs. The state remembers the last eight in which a revocation was made that a later epoch repeated, and a revoked viewer's ticket names those too. One that the restored log knows is enough, since everything before it came before the sale.

**Rejected.** To order epochs by the clock: a restored machine's clock may be behind, and a revocation would then miss a ticket. A history for each viewer would have no small bound, and 0.6.0 must read the table.

**Cost.** About 28 characters of a ticket for each epoch. Beyond eight lost epochs of that kind the ticket still ends, which is the safe side.

**Test.** `LostTicketStoriesTest.revocationsInTheBackupDoNotEndItThoughLaterOnesAreLost`.
