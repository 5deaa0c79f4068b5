# A cluster with read-only keys counts as new for good

**Found by** an independent model tester of deployments.

**How it showed.** A cluster ran under the systemd unit, which makes the keys read-only. Its registrars later lost their folders, were started by hand, and founded a second log beside the silent origins.

**Cause.** The file that proves a cluster new lay with the keys, where no node could delete it.

**Fix.** The file counts only if every origin and site has a loopback address, and none has a log in its folder. So the members see for themselves what the silent nodes would say.

**A failed attempt.** The file was first moved to the data folder, which nodes can write. But `init` then made that folder, which broke scripts that make it themselves. And a disk that was mounted there before the first start hid the file.

**Cost.** A new cluster whose nodes have other addresses waits for all of them, even on one machine. On several machines it did so before.

**Test.** `ControlServerTest.aMarkThatReadOnlyKeysHaveKeptFoundsNoSecondLog`.
