# Registrars on restored disk images go on without a revocation that a silent node has

**Found by** the model that worked on the control log's restores, which listed it as a limit.

**How it shows.** A viewer is revoked. All nodes but one site are put back on earlier disk images, and start while that site is down. The viewer's ticket plays.

**Cause.** An image looks like a reboot, and after a reboot `JoinRule` compares the log only with the followers that answer.

**Attempt.** Members that are unsure of their disks waited for every origin and site, as they do [on restored files](restored-registrars-undo-revocation.md). The test's ticket was then refused. But by that rule one dead site stops all sales and revocations after every reboot of the registrars, until the operator rebuilds the log. So it was not kept at first.

**Fix.** That wait is now [the one rule](../log-start.md) for every start without two sure members. Its cost is smaller, since two members can carry the command out, and the skipped node hands the revocation back.

**Test.** `LostTicketStoriesTest.restoredImagesDoNotUndoARevocationThatOnlyASilentSiteHas`.
