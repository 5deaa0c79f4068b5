# A full group that reboots forgets the time for which it was full

**Found by** an independent model tester of the trace stores, before the release.

**How it showed.** Chunks that were kept for 150 s went at the age of 310 s, after 100 s of full disks and a reboot of all three machines.

**Cause.** A store saved its [measured time](two-wrong-clocks-expire-early.md) only while it had room.

**Fix.** If traces expire, a full store saves it as often as it could leave a mark, which is at least once a day.

**Rejected.** Saving each minute: each write on a full disk lends out the room that is held for deletes, and another program could take it.

**Cost.** Such a reboot still delays expiry by up to a day.

**Test.** `ExpiryTest.theTimeForWhichTheDisksWereFullOutlastsARebootOfAll`.
