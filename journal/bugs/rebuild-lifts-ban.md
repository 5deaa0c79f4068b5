# After a rebuild, a deleted viewer with no chunk in the backup can upload again (open)

**Found by** a model, by reading.

**How it shows.** A viewer is deleted after the backup, over HTTP or from another machine. The stores lose all their disks, and the backup is restored. If it has no chunk of that viewer, the viewer's new chunks are saved. Deleting the viewer again mends it.

**Cause.** Only the sites still know the delete, and they keep digests. A store's ban needs the name, which a restore can find only in the backup's chunks.

**Not tried yet.** Stores could take bans by digest, or sites could refuse such uploads themselves.

**Test.** `TraceStoresIT.aViewerWithNoChunkInTheBackupIsRefusedAgainAfterARebuild`, which is expected to fail.
