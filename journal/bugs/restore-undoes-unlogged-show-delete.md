# A restore brings back a show that was deleted from another machine

**Found by** the model that wrote the restore.

**How it showed.** A show's traces were deleted after the last backup, over HTTP or from another machine. All stores then lost their disks. The restore put the show's chunks back.

**Cause.** Only the stores and the deleting machine's log knew the delete.

**Fix.** Sites keep the records and intents of shows' deletes in the list in which they [keep viewers'](restore-undoes-unlogged-viewer-delete.md), under keys that cover no viewing record. A restore asks for them, and gives the stores those that the backup lacks.
If an earlier restore ran while the sites were away, the next one finds the backup's chunks in the stores, names the show, and exits with 3.

**Limit.** Sites ask every 10 s. A delete that no site has learned, and that is in no log or backup, is lost with the stores.

**Cost.** Two more keys at each site for each delete of a show, and a look at one page of the stores for each show that a restore leaves out.

**Test.** `DeletedShowsTest`, `TraceStoresIT.aSiteRemembersTheDeletesThatEveryStoreHasLost` and `aRestoreNamesAShowThatCameBackWhileTheSitesWereAway`.
