# A site gives up a revocation once the restored log has grown

**Found by** an independent model tester of the commands.

**How it showed.** The registrars were restored from an image while a site with a later revocation was down. If it came back soon, it refused their log. After 1 MiB of changes it took their snapshot, and admitted the viewer.

**Cause.** A snapshot did not say through which entries its log had passed, so any earlier position counted as merely behind.

**Fix.** It [lists its epochs](restore-voids-revoke.md). A follower refuses one that lacks its last entry, unless the operator has since given that up.

**The same mistake elsewhere.** A member that joined, and a rebuild, took the copy with the highest generation and term, even if it had gone another way. Every node now says which entry it last applied, and both refuse a copy that lacks one of those.

**Tests.** `LogRestoreStoriesTest.aSiteKeepsWhatRestoredImagesLackThroughSnapshotsAndAChangeOfTheGroup` and `oneMembersDiskFromAnAbandonedRestoreDoesNotReplaceTheLog`.
