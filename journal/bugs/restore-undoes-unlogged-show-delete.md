# A restore brings back a show that was deleted from another machine

**Open.**

**Found by** the model that wrote the restore.

**How it shows.** A show's traces are deleted after the last backup, over HTTP or from another machine. All stores then lose their disks. The restore puts the show's chunks back, and prints that such deletes must be repeated.

**Cause.** Only the stores and the deleting machine's log know the delete.

**What is left to try.** Sites could keep the records of shows' deletes, as they [keep viewers'](restore-undoes-unlogged-viewer-delete.md). Their list would need a second kind of key, which must erase no viewing record.

**Test.** `TraceStoresIT.aShowsDeleteOverHttpOutlastsTheLossOfEveryStore`, marked as a known bug.
