# Replacing a store by the manual stops all saving

**Found by** an independent model tester of the operator's tools.

**How it showed.** `lumen restart` waited for the first peer, gave up, and left the second with the old group.

**Cause.** The first peer cannot be ready before the second has restarted.

**Fix.** The command goes on when a store waits for one that is still to be restarted, and then waits for both.

**Cost.** None.

**Test.** `StoreProceduresIT`.
