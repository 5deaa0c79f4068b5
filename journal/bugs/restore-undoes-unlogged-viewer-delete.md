# A restore brings back a viewer who was deleted from another machine

**Found by** the model that wrote the restore.

**How it showed.** All stores lost their disks. A delete made since the backup, over HTTP or from another machine, was then in no place that the restore looked.

**Cause.** Only the stores and one machine's log knew the deletes.

**Fix.** Sites keep a digest of each deleted viewer on their disks, for their viewing records. The restore asks them, compares the names in the backup, and repeats each delete that matches.

**Other ways and wrong guesses.** Digests were [once rejected](../backup-and-expiry.md#what-a-restore-knows) because no tombstone can be made from one. The backup supplies the name.

**Cost.** A restore waits up to 5 s for a silent site, eight at a time. If no site has the delete either, nothing can know it.

**Test.** `TraceStoresIT.aSiteRemembersADeleteThatEveryStoreHasLost`.
