# A copy that is unpacked over a store leaves a hole that spreads

**Found by** an independent model tester of the core.

**How it showed.** An old archive of a store's folder was unpacked over it. The store became ready without 40 of 84 chunks. After the other two disks were replaced, 20 were on no store in two of three runs.

**Cause.** The engine replayed the old log and the newest one, and missed the gap between them. The newest held the current heads, so the disk looked whole. A stream's rows were sent to peers without a look at their numbers.

**Fix.** Each commit removes a numbered row and leaves the next, so a lost commit leaves a row too many. A store refuses such a folder. It also stops before it would send a stream that has a hole, which covers holes from earlier versions.

**Other ways and wrong guesses.** Counting every stream's rows at each start would be exact too, but reads a row for every chunk ever saved. A counter in one row shows nothing, since the newest log overwrites it. The first attempt missed the loss of a disk's second commit, which had no row to remove; the first now writes two.

**Cost.** Two small changes in each commit.

**Test.** `RocksStorageTest.aFolderOverWhichOldFilesWereCopiedIsRefused` and `LedgerTest.aStreamWithAHoleIsNotPassedOn`.
