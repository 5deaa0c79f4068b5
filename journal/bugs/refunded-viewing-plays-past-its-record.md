# A refunded viewer was shown 3 s more than its record had

**Found by** two model testers who had not seen the code before.

**How it showed.** With another site down, a song of which 31 s were shown had no play.

**Cause.** The player sent its last report at the goodbye, and then played on while it waited for the other sites.

**Fix.** The player keeps that connection, and reports again when play stops. The site reads such reports for 5 s. To stop at the first goodbye would have let one stale site stall a viewer.

**Cost.** A dismissed connection stays open, with no media, for up to 4 s more.

**Test.** `RandomPlaysTest.aRecordHasExactlyTheSecondsThatWereDrawnAndOneStart`, and `ViewerPortTest.aPlayerThatPlaysOnAfterItsRefundMayReportAgain`.
