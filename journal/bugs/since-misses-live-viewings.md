# A short span missed viewings that were under way

**Found by** a model tester who had not seen the code before.

**How it showed.** 13 of 20 answers for the last 3 s were empty while a viewer played.

**Cause.** The time of the last report passed for the viewing's end.

**Fix.** Bids date a line every 5 s, and one that is `watching` lasts 15 s past that.

**Cost.** A span that begins up to 15 s in the future lists those who watch now.

**Test.** `ViewingsTest.whatBidsShowOutlastsACrashAndIsListedAsUnderWayHoweverRareReportsAre`.
