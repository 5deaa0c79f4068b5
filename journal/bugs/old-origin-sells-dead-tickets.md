# An origin that goes back to 0.6.0 sells tickets that are refused

**Found by** an independent model tester of the fixes to sites.

**How it showed.** Amid a rolling upgrade, one origin ran this release for a few seconds, and then 0.6.0 again. It was ready, and sold. An upgraded site answered its ticket for a new showing with "the showing has been cancelled", and one that was sold after a revocation with "the ticket has been revoked". Both play if that origin was never upgraded.

**Cause.** `SaleEpochs.precedingSerial` counts every ticket without epochs as sold before the note `epochs-named-by-ORIGIN`, which is made once and never ends. Nothing was restored.

**Fix.** The note counts only once the log has had a start from disks that may be images.

**Limit.** After such a start, which a reboot of all first registrars is too, an origin must not go back. Its tickets cannot be told from lost ones. A restore under registrars of 0.6.0 is not noted, and needs `control rebuild --from`.

**Test.** `LostTicketStoriesTest.withNoRestoreAnOriginMayGoBackToTheLastRelease`.
