# An origin that goes back to 0.6.0 sells tickets that are refused

**Found by** an independent model tester of the fixes to sites.

**How it showed.** Amid a rolling upgrade, one origin ran this release for a few seconds, and then 0.6.0 again. It was ready, and sold. An upgraded site answered its ticket for a new showing with "the showing has been cancelled", and one that was sold after a revocation with "the ticket has been revoked". Both play if that origin was never upgraded.

**Cause.** Every ticket without epochs counted as [sold before its origin's upgrade](revoke-misses-lost-old-ticket.md). That note was made once, and never ended.

**Failed fix.** At first the note was made to count only after a start from disks that may be images. That was wrong both ways. A reboot of all first registrars is such a start, so the tickets died again. Registrars of 0.6.0 note no start, so after a restore under them `revoke` missed a lost ticket, and its test had to be weakened. The question had been whether there was a restore, which nobody can tell.

**Fix.** That rule is gone. The log now notes at which indexes the origin ran 0.6.0, which can be told, and a ticket without epochs is believed only at those. Every origin and site asks each origin for its time every 2 s, and 0.6.0's answer lacks a field. If the whole cluster went back, nobody hears that, so the origin also tells at its next upgrade that 0.6.0 wrote its copy of the log: one record is a byte shorter.

**Rejected.**
- A jump of the index at each upgrade and unsure start would need no notes. But a jump is a rebuild, which halts the log and waits for every site, and every cluster would pay that.
- A decoy `access.json`, which 0.6.0 would commit before its first sale. It fails if the origin goes back on an empty or older folder.
- To drop the note at a return. A lost ticket that was revoked would work again at once.

**Cost.** One field in an answer and one byte in a file, both of which 0.6.0 skips.

**Limits.** The note of a return follows the origin's start by up to 3 s, and until then such a ticket is refused. If no upgraded origin or site runs meanwhile and the origin's folder is then dropped, no note is made. A lost ticket whose index the log passes during a return is believed, as in 0.6.0: it has the same claims as one that is sold then.

**Checked.** One run on real processes took a cluster of 0.6.0 through a restore, an upgrade, a reboot, one origin's return on an empty folder and a return of all nodes. Each stage gave wrong answers before the fix, and none after it.

**In 0.6.1 the refusal before the note stayed open.** An attempt believed any index that the log has reached, without a note. It mended that test, but revived a lost ticket that was revoked, so `aRevokedOneStaysEndedWhileItsOriginIsBack` failed.

**Fix in 0.7.0.** Nothing notes an origin's release any more. Before the format gate an origin may go back to 0.6.1, whose tickets name their epochs, and past the gate the log serves no older program. The notes that 0.6.1 made are still read, for its advance tickets. A program of 0.6.0 cannot run beside 0.7.0.

**Test.** `LostTicketStoriesTest.beforeTheGateAnOriginMayGoBackToAnEarlierReleaseAgainAndAgain`.
