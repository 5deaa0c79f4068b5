# `traces forget` succeeds without telling any store

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a machine with the operator's token and no node's keys, it exited with 0, and exports went on asking for it.

**Cause.** It skipped groups whose keys were not on that machine, which it took for groups that had never run.

**Fix.** It does so only where the keys are issued, which it tells by the keys of all three first registrars.

**Test.** `StoreProceduresIT.aMachineWithoutNodesKeysDoesNotForgetAGroupWithoutAskingTheStores`.
