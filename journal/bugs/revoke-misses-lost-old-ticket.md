# After a restore from disk images, `revoke` missed tickets that 0.6.0 had sold

**Found by** the model that [gave tickets epochs](restore-voids-revoke.md), which listed it as a limit.

**Cause.** Such a ticket has only an index. If the image has lost its sale, that can be higher than a later revocation's.

**Fix.** An origin notes in the log the index from which on its tickets name epochs. A ticket without any names its origin, so it was sold before that note, whatever index it claims.

**Rejected.** One note for the whole cluster: in a rolling upgrade the other origins still sell such tickets, which would be dead from the start. A new note at each start, to allow a return to 0.6.0: it would bring revoked tickets back.

**Limits.** Until the origin has run this release on the restored log, its tickets are judged by index. Nothing tells that state from an upgrade that is under way. The note first [ended the tickets of an origin that went back to 0.6.0](old-origin-sells-dead-tickets.md), and the first fix for that brought this bug back for restores under registrars of 0.6.0.

**In 0.6.1 that limit stayed open.** An attempt let every revocation end every ticket without epochs. It mended that test, but ended tickets that 0.6.0 sells after a revocation, so `anOriginMayGoBackToTheLastReleaseAgainAndAgain` failed.

**Fix in 0.7.0.** That attempt is right once no old origin can sell, which the format gate ensures. A revocation past the gate [has an id](../revocation-ids.md), and ends every ticket that does not name it. Before the gate `revoke` exits with 3, and says to repeat it.

**Test.** `LostTicketStoriesTest.aLostOneWithoutEpochsEndsWithTheNextRevocation`.
