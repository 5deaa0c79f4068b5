# A cluster with read-only keys counts as new for good

**Found by** an independent model tester of deployments.

**How it showed.** A cluster ran under the systemd unit, which makes the keys read-only. Its registrars later lost their folders, were started by hand, and founded a second log beside the silent origins.

**Cause.** The file that proves a cluster new lay with the keys, where no node could delete it.

**Fix.** The file counts only if no origin or site has a log in its folder on this machine. Folders elsewhere cannot be seen, so `keys export` for another machine deletes it. A file that 0.6.0 left is ignored.

**Two failed attempts.** The file was first moved to the data folder, which nodes can write. But `init` then made that folder, which broke scripts that make it themselves. And a disk that was mounted there before the first start hid the file.

Then it counted only if all nodes had loopback addresses. That held up new clusters on one machine with other addresses, while a listed site was not started.

**What 0.6.1 left.** Keys that reached other machines by a plain copy, and not by `keys export`, left the file in place.

**Fix in 0.7.0.** The file is gone. A new cluster starts by [the same rule](../log-start.md) as any other: every node must answer. Only a stopped node with an address of this machine is answered for by its folder.

**Tests.** `ControlServerTest.aStoppedSiteWithACopyKeepsTheMembersFromFoundingASecondLog` and `onlyANodeOfThisMachineIsAnsweredForByItsFolder`.
