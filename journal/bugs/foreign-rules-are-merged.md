# A node that starts on another cluster's folder spreads that cluster's revocations

**Fixed** with [the control log](../revocations-in-the-log.md). The log has a lasting id, and a copy with another is refused. An `access.json` of an earlier release is left out if its ticket keys are unknown. `AccessTest.aSiteOnAnotherClustersFolderRevokesNobodyHere` and `OldAccessMergeTest` test it. The rest of this page is from before.

**Found by** an independent model reviewer, by reading.

**How it shows.** A site's data folder comes from another cluster, which has revoked a viewer of the same name. Once the site has started, this cluster's viewer hears bad ticket too. An unpublishing of a show with the same id would spread in the same way.

**Cause.** `access.json` does not say whose it is, and a cluster has no lasting name. Its authority, its ticket keys, its ids and its addresses can all be replaced.

**Failed attempt.** The rules name every ticket key that the cluster has had, so a node discarded a file that named none of its present keys. On real processes the viewer then played on.
But a cluster whose keys were made anew during a stop, as after their loss, discarded its rules at every node. It then sold an unpublished show that had been restored from a backup. To refuse to start would instead keep that cluster down.

**Not tried.** A node could set such a file aside, and take it up only if no other node has one that fits the keys.

**What to do.** Empty a data folder before another cluster uses it. Afterwards, a new ticket works, and so does a show that is published again.

**Test.** `AccessTest.aSiteOnAnotherClustersFolderRevokesNobodyHere` is marked as a known bug.
