# A disk that was mounted late stopped a trace store for good

**Found by** an independent model tester.

**How it showed.** The store could not make its folder under the empty mount point, and ended with status 2, after which the systemd unit gives up.

**Cause.** A denied access counted as bad input.

**Fix.** It is status 3, like other errors of a disk.

**Test.** `RocksStorageTest.aFolderThatCannotBeMadeMayBeOnADiskThatIsMountedLater`.
