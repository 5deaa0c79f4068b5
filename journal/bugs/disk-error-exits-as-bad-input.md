# A store whose disk is read-only for a moment is never started again

**Found by** an independent model tester of the trace stores.

**How it showed.** It exited with 2, after which systemd does not restart a node.

**Cause.** Every failure to open counted as bad input.

**Fix.** Only missing rights, a file in the folder's place, a locked folder and damaged files do. Other errors exit with 3.

**Cost.** None.

**Test.** `FullDiskTest.aDiskThatIsReadOnlyForAWhileIsNoBadInput`.
