# `revoke` exited with 0 while the viewer played on

**Found by** an independent model tester of tickets and access.

**How it showed.** A running site was cut off by something that refuses connections. `revoke` called it not running.

**Cause.** A refused connection was taken as proof that a node is stopped.

**Fix.** A refusal counts only at a loopback address, and for a site only if its viewer port refuses too. Any other node that does not confirm is named, and the status is 3. A site that no node answers for 10 s has a warning in its status.

**Cost.** On a cluster of several machines, `revoke` and `unpublish` exit with 3 while any origin or site is stopped. The change is in force at all the others.

**Test.** `AccessTest.aSiteWhoseViewerPortIsOpenIsNotTakenForStopped` and `aSiteThatIsCutOffSaysThatRevocationsDoNotReachIt`.
