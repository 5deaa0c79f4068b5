# An unpublished show stayed on a disk that had been away

**Found by.** An independent model tester of the caches and warming.

**How it showed.** A cache disk was not mounted while a show was unpublished. Once it was back, the site counted the files and listed the show as warm until its next restart.

**Cause.** `UnpublishedShows` cleared a show once, and a missing folder counted as cleared. Later looks at the disk took in whatever they found.

**Fix.** Every look at a disk deletes the unpublished shows on it, once the site's log has caught up. The site lists each disk's folders every 30 s, since the hourly survey would have been the next look.

**Other ways.** `unpublish` cannot exit with 3 instead: an unmounted disk looks like an emptied one, which the manual allows.

**Test.** `DeletedShowTest.anUnpublishedShowLeavesADiskThatIsMountedAfterwards`.
