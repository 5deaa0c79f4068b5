# A trace group that an upgrade has shut out cannot come back

**Found by** an independent model tester of restores, on real processes.

**How it showed.** Release 0.7.0 finished an upgrade by a cluster file that lacked a group. That group then served nothing, its traces could not be exported, and `status` said to empty its folders. The command now checks the file first, but a cluster in that state stayed so.

**Cause.** The log took over the lineages of earlier releases only once, since later disks might have missed deletes.

**Fix.** `upgrade finish --take-over STORE` adds that group's lineage, and `status` names the command. It needs the operator's word, since another cluster's folders look the same. It refuses if a show's delete in the log would erase chunks there. The import of deletes is not repeated: in 0.6.1 every group had each delete that had succeeded.

**Cost.** One new kind of entry, which waits for the gate.

**Test.** `DeletesImportTest.aGroupThatWasShutOutIsTakenOverUnlessThatErasesItsChunks`.
