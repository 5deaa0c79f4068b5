# `status` passed nodes that lacked the address ranges

**Found by** an independent model tester who followed the manual.

**How it showed.** Only the operator's file named the table. `map apply` and `status` exited with 0.

**Cause.** The settings' digest leaves the table's path out, and nothing stood for its content.

**Fix.** Origins and sites report a digest of their table, and both commands compare it with the file's. If the operator's machine lacks the table, the nodes must agree on one.

**Test.** `TypedInputTest.aTableOfRangesThatTheNodesLackShowsInTheStatus`.
