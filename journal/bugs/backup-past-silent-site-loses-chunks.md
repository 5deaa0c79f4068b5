# Removing a trace group past a silent site loses saved chunks

**Found by** an independent model tester of the fixes of trace groups.

**How it showed.** Remove a group by the manual, with one of two sites paused during the sites' restart and the backup. It resumes, and saves more chunks. Restart it, stop the group, and run `forget` and `restore`. Every command exits with 0, and the export lacks 24 of 72 saved chunks. If that site restarts before its pause, none is lost.

**Cause.** `SiteStores.usingAChangingGroup` leaves out silent sites without a word. `forget` advises a new backup only if the site still uses the group by then.

**Fix.** Once any site has left a group, a backup names the silent sites too, and exits with 3.

**Test.** `TraceBackupsTest.aBackupNamesTheSitesThatStillUseAGroupWhichOthersHaveLeft`.
