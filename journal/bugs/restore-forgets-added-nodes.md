# A restore to an older map undoes a revocation that running nodes hold

**Found by** a tester of the control plane, on real processes.

**How it showed.** A site and a trace group were added, and a viewer was revoked. All older nodes were put back. The log started unasked, the ticket played, and exports and deletes missed the new group with status 0.

**Cause.** The start waits for every node on the map, and the restored map lacked four. They were refused when they called, so nobody learned that they had a later copy.

**Fix.** A follower with no source knocks at the members, with the end of its copy. Any certificate of the cluster may do so. A knock from off the map with a later copy holds the start up like a silent node, and `--skip-silent` lists that node, so it hands its denials back once the map has it again. An unsure start now listens for 1.2 s first.

To let such a node hand back at once would let a removed machine revoke anybody. A knock can only make the log wait for the operator. A stopped node cannot knock, which is [a limit](../../docs/design/control.md#limits).

**Test.** `HandBackStoriesTest.aRunningNodeThatTheRestoredMapLacksHoldsTheStartUpAndHandsBack`, and `aRemovedNodeThatStillRunsHoldsNoStartUp`.
