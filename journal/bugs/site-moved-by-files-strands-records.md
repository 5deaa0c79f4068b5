# A site that was moved without `map apply` stranded its viewing records

**Found by** the model that [mended it for `map apply`](moved-site-strands-viewing-records.md), which listed it as a limit.

**How it showed.** A site started with an empty folder after an edit by copied files, or on a new machine at the old address. Deletes missed the old folder, and exited with 0.

**Cause.** Only the command noted a move, and only one of the address.

**Fix.** The site itself notes its *place* in the log: its address, its folder's path, and its machine's id and name. If the last place was another, and the folder has not come from there, it notes that one as left behind. The command's note is gone.

**Not chosen.** An id for each disk, as before: a folder that is emptied in its place has left nothing behind.

**Cost.** A site in a container that gets a new name and an empty folder is named at each start.

**Limits.** A site cannot tell a disk that was swapped within its machine from one that was erased, nor a folder that was copied to it from one that was moved.

**Tests.** `MapApplyTest.soAreThoseOfOneThatACopiedFileHasMovedUntilItIsBack` and `aMovedSitesRecordsAreMissedUnlessItsFolderCameAlong`.
