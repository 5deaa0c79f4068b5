# `status` passes a setting that is not in force

**Found by** an independent model tester of the operator's tasks.

**How it showed.** A site's `link_mbps` was lowered with no restart. It sold the old rate, and `status` exited with 0.

**Cause.** A node reports the digest of the file that it has read, whatever it has taken up of it.

**Fix.** `status` exits with 3, and names the nodes, while any ignores an edit. That works with nodes of earlier versions too.

**Cost.** A script that waits for `status` after such an edit must first restart the nodes.

**Test.** `RollOutTest.statusFailsWhileASettingWaitsForARestart`.
