# A backup that outlasts the loss of a group's disks says that it is whole

**Found by** an independent model tester of the trace stores, before the release.

**How it showed.** All three stores started with empty folders during a backup. It wrote 514 of 1,600 chunks, and exited with 0.

**Cause.** A read [waits for stores that restart](rolling-restart-breaks-export.md), and took a rebuilt group's empty page for the end.

**Fix.** A read asks each store for its group's origin before the first page and after the last, and fails if it has changed.

**Rejected.** Checking only after a failed request: a command that is paused meanwhile may see none fail.

**Cost.** Two more requests for each store that is read. Stores of version 0.4.0 have no origin, and are not checked.

**Test.** `MergedReadTest.aGroupThatIsRebuiltDuringAReadLeavesAGap`.
