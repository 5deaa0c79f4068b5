# A superseded player drops the end of its trace

**Found by** reading the player's code.

**How it showed.** A viewer opened the show on a second device. The first player stopped, with up to 5 s of its trace unsent, or more if the stores had been down. None of that had been acknowledged. A page kept it for its next visit, which might never come.

**Cause.** A site took uploads only on a viewer's playing connection, and the stopped player could not have one without displacing the new one.

**Fix.** A site also takes them on a standby that names the ability `upload`, under the viewer's usual allowance. A superseded player dials such a standby at the site that told it, and then at up to three others, leaving each after 3 s with nothing saved. The application hears of the failure at once, as before, and `close()` waits its usual 2 s for the trace.

To dial as an ordinary paused player was rejected. The winner's site refuses that, and at another it would take a place.

**Cost.** One more handshake. It may end the winner's own standby at that site, which the winner dials again. Sites of 0.6.0 ignore the uploads, so those stay pending in `stats()`.

**Tests.** `RivalPlayersTest.aSupersededPlayerSavesTheEndOfItsTraceOnAStandby`, `StandbysTest.aStandbyCanSaveATraceWhileAnotherPlayerOfItsViewerPlays` and `BrowserViewerIT.theNewerOfTwoWindowsPlays`.
