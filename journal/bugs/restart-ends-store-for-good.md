# `restart` ended a trace store that could not start again

**Found by** an independent model tester of the operator's tools.

**How it showed.** An edit gave a store the `data` folder of another. `validate` passed it, and `restart` ended the store, which then refused to start.

**Cause.** `StartChecks` read the cluster file and the keys, but not the folder's owner. It also let through a group with two new ids, which a store refuses as it starts.

**Fix.** A node that is asked to restart checks both. `validate` checks the folders of nodes on loopback, since it cannot see those of other machines. A node does not read the owner of the folder that it holds, because closing that file would give up its lock.

**Test.** `RollOutTest.aFolderOfAnotherNodeStopsTheRollOutAndTheRestart` and `aGroupWithTwoNewStoresStopsTheRestart`.
