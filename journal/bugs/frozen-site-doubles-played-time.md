# A site that woke from a pause doubled the time played

**Found by** a model tester who had not seen the code before.

**How it showed.** `played_ms` was nearly twice the truth, and the viewing ended at the site that it had left.

**Cause.** A connection with no report was dated by its end, so it seemed to follow the last report.

**Fix.** It is dated by its hello.

**Cost.** None.

**Test.** `ViewingsTest.aPieceThatItsFrozenSiteEndsLateDoesNotFollowTheViewing`.
