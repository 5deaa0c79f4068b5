# One slow read left an origin warning for good

**Found by** `DashboardIT`, in a whole run of the tests.

**How it showed.** An origin that served its show went on saying "this origin's storage does not answer" of it, for all 40 s that the test waited.

**Cause.** A cold origin's first check of the show outlasted the wait of 2 s, which raised the warning. The check then ended, and its result was kept, so the show was never read again. Only a read that ended within the wait took a warning back.

**Fix.** The warning follows whichever reading is kept.

**Test.** `StoredShowsTest#aReadThatOutlastsItsWaitTakesItsWarningBack`.
