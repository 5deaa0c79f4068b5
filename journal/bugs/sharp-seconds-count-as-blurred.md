# Seconds at the top level counted as blurred

**Found by** an independent model tester of the pages.

**How it showed.** With the registrars paused for 26 s of 64, all viewings were blurred by `link`, and none by `seat`.

**Cause.** A link that was half used counted as the limit, whatever the picture was, and those seconds outweighed the others.

**Fix.** A view whose mean level is within a half of the level asked for has no limit.

**Cost.** `blurred_ms` and its metric are smaller than before. Each bid that has a limit sums its 72 tiles once more.

**Test.** `ReportNoticesTest.aFullLinkBlursOnlyAViewThatIsBelowTheTopLevel`.
