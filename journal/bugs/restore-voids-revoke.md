# After a restore, `revoke` exits with 0 and ends no ticket

**Found by** two independent model testers, in three ways: a restored disk image, a second restore from one backup, and a move to new disks that was taken back.

**Cause.** A ticket carried the log's index at its sale, and a revocation ended it only if its own index was higher. All three restores use indexes again. A jump at each restore was meant to prevent that, but an image cannot be told from a reboot, and two restores of one backup jump to the same place.

**Fix.** A ticket also names the epoch of its sale: the random id of the leader's first entry, which logs already had. The state lists the indexes of each epoch, so a site can tell that a sale is not in its log. Such a ticket plays until a revocation covers it. An index beyond the site's copy may only mean that the site lags, so it reads the log before it refuses. It first waited up to 1 s for that read, which held up other viewers' handshakes. Now it answers "full" until the read is done.

**The same mistake elsewhere.** A site confirmed a revocation once it had reached its index. One that was cut off during the restore had that index from the lost log. A site that has heard no leader for 3 s now confirms nothing.

**Rejected.** Giving such tickets the serial 0 makes good ones read as expired or cancelled. The list could not be a part of its own, since 0.6.0 refuses a snapshot with an unknown part; it is saved in the access part, whose reader skips unknown names.

**Cost.** One more claim in a ticket, and a row for each election. A viewer who is watching with a lost ticket may hear "full" at the revocation, and "revoked" at the next dial. Tickets of 0.6.0 needed [a fix of their own](revoke-misses-lost-old-ticket.md).

**Tests.** `LogRestoreStoriesTest.aRevocationEndsATicketWhoseSaleARestoreHasLost` and `aSiteThatIsCutOffConfirmsNoIndexThatARestoredLogUsesAgain`.
