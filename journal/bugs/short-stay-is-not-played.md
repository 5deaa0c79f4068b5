# A short stay at a busy site was not played

**Found by** a model tester who had not seen the code before.

**How it showed.** The seconds at a site that the viewer left within 5 s were missing from `played`.

**Cause.** Such a stay was dropped since the next site would have all of it, but reports had no parts.

**Fix.** Reports have parts, and a stay that has played any is kept.

**Cost.** One more line for such a stay.

**Test.** `ViewingsTest.aShortStayWithNoReportKeepsItsPart`.
