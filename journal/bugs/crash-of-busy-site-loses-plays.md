# The crash of a busy site lost half a minute of plays

**Found by** an independent model tester of the storefront.

**How it showed.** Up to 35 s were missing from `played`, where 15 s were promised.

**Cause.** What bids showed reached the record only with a report, and a site that is short of CPU gets one every 30 s.

**Fix.** The next site hears all parts from the player. Bids also reach the record every 5 s, which covers older players and `blurred_ms`.

**Cost.** One update of each open record every 5 s.

**Test.** `ViewingsTest.whatBidsShowOutlastsACrashAndIsListedAsUnderWayHoweverRareReportsAre`, and `RandomPlaysTest.aRecordHasExactlyTheSecondsThatWereDrawnAndOneStart`.
