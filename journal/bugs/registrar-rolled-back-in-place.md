# A registrar that is rolled back in place trusts its disk

**Found by** the model that [designed the log](../control-log.md). It was listed as a limit.

**Cause.** A rollback of a file system's snapshot keeps inodes and change times. With no reboot, the member took the old files for its own. With the member that had missed a change, it was then a majority without that change.

**Fix.** Nothing on that file system can tell, so after each sync the member notes its log's length in `/dev/shm`. If it finds less at its start, it waits for both others.

**Why it was not built at first.** Every restarted container would have counted as rebooted. That is avoided by letting the note speak only against a disk: with no note, the disk is judged as before.

**Cost.** A small write to memory after each sync, and one file outside the node's folder.

**What is left.** A rollback that takes the note with it: a new container, or a snapshot of a running virtual machine. Followers that have what was lost then refuse the log.

**Test.** `LogFileTest.aRollbackInPlaceIsNoticedAndStaysSo`, which cuts the file short in place. It was also tried once on real processes, by putting back the image of one registrar's ext4 with no reboot. Release 0.6.0 elected a leader without the revocation, and the fixed member waited.
