# A folder written as `.` or `./~a` broke `map pull`

**Found by** an independent model tester of the operator's tools.

**How it showed.** `map apply` took a map with these `cache_folders`, and `map pull` then failed.

**Cause.** Paths are normalized when they are read, which drops the dot. So the map held an empty path and `~a`, both of which the reader of a cluster file refuses.

**Fix.** `ClusterWriter` puts `./` before such a path, for every kind of folder.

**Test.** `MapEditionTest.aFolderThatNeedsItsDotKeepsItThroughAPull`.
