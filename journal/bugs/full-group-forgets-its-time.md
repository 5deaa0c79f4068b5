# A full group that reboots forgets the time for which it was full

**Found by** an independent model tester of the trace stores, before the release.

**How it showed.** Chunks that were kept for 150 s went at the age of 310 s, after 100 s of full disks and a reboot of all three machines.

**Cause.** A store saved its [measured time](two-wrong-clocks-expire-early.md) only while it had room.

**Fix.** A full store saves it each minute in the file `scrap`, one sector that is overwritten in place. At a start, the later of that and the database's counts.

**Rejected.** Writing to the database each minute: each write on a full disk lends out the room that is held for deletes, and another program could take it. A first fix wrote there once a day, so such a reboot still lost up to a day, and all the time on a disk with no byte free.

**Cost.** A file system that never writes in place may refuse even that sector. The time then counts only up to the last save.

**Test.** `ExpiryTest.theTimeForWhichTheDisksWereFullOutlastsARebootOfAll` and `fullDisksThatRebootLoseNotEvenPartOfADay`, and `FullDiskTest.aScrapIsKeptOnADiskWithNotOneByteFree`.
