# `map apply` removed a site that was only paused

**Found by** an independent model tester of the operator's tools.

**How it showed.** The site ran on outside the cluster, and admitted a viewer after a successful `revoke`.

**Cause.** Only a node that answered counted as running.

**Fix.** Removing a silent node needs `--stopped`, unless its machine refuses the connection. A machine that answers is now waited for, even if it is named as stopped.

**Test.** `MapApplyTest.aSilentSiteIsRemovedOnlyOnTheOperatorsWord`.
