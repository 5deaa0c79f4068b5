# After a rebuild, a deleted viewer with no chunk in the backup can upload again

**Found by** a model, by reading.

**How it showed.** A viewer was deleted after the backup, over HTTP or from another machine. The stores lost all their disks, and the backup was restored. If it had no chunk of that viewer, the viewer's new chunks were saved.

**Cause.** Only the sites still knew the delete, and they keep digests. A store's ban needed the name, which a restore could find only in the backup's chunks.

**Fix.** A restore hands the digests to the stores as notes (`NamelessBan`), and a store refuses the chunks under one. If a peer that lacks the note forwards such a chunk, that gives the name, and the store writes the tombstone. The restore then reads the stores, and deletes by name whoever has uploaded since the rebuild.

**Rejected.** Sites could refuse such uploads themselves, but a site with a new disk would not know of them.

**Cost.** While a delete is known only by its digest, each restore reads all chunks of the stores once (not timed), and a store hashes each chunk's viewer. Stores of earlier versions keep the note and ignore it.

**Test.** `TraceStoresIT.aViewerWithNoChunkInTheBackupIsRefusedAgainAfterARebuild` and `aRestoreErasesWhatADeletedViewerHasUploadedSinceARebuild`, and `FinalDeleteTest.aBanWithoutANameHoldsAtAStoreThatHasMissedIt`.
