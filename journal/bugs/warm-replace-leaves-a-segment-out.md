# `warm --replace` on a full disk left a segment out

**Found by.** An independent model tester, in 2 of 34 runs.

**How it showed.** On a disk that was physically full, the show lacked one segment at the end.

**Cause.** A warming's tiles are also offered to the disk as they arrive, and a new extent had the lowest rank until its first whole segment was confirmed. If a write failed for lack of room in that moment, that extent was evicted. Its delete was queued behind the segment's own write, which therefore succeeded, and was not repeated. This order of events was found by reading and replayed in virtual time; the tester's runs were not traced.

**Fix.** A show is [pinned](warmed-show-is-evicted.md) before its first write.

**Test.** `DiskTierTest.onAFullDiskAShowThatReplacesAnotherDoesNotEvictItself`.
