# `up` had no dashboard while one node was not ready

**Found by** an independent model tester of monitoring.

**How it showed.** A site came back drained after a power cut, and the dashboard never started.

**Cause.** It started only when all nodes were ready.

**Fix.** It also starts when no further node has got ready for 15 s, and `up` names those that it waits for.

**Test.** `UpIT`.
