# A store that started without inodes stays full for good

**Found by** an independent model tester of the trace stores.

**How it showed.** With inodes and hundreds of MiB free again, it took no uploads.

**Cause.** It tried to open for writing again only when more bytes were free than at the failure.

**Fix.** It also tries every 5 s.

**Cost.** A store that cannot open replays its log every 5 s.

**Test.** `FullDiskTest.aDiskThatHadNoInodeLeftTakesWritesOnceItHas`.
