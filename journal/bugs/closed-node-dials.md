# A node that could not start buried the cause under stack traces

**Found by** repeated runs of `lumen demo` on two cores.

**How it showed.** A site [could not have its port](run-loses-its-port.md). The run gave "event executor terminated" as the cause, since two stack traces surrounded the site's own line.

**Cause.** A timer was still asking the trace stores one after another when the node's network threads ended. Netty logs such a dial, and its caller never gets an answer. Any stop of a node could do the same.

**Fix.** A dial fails at once, and quietly, when the node has begun to close its network.

**Test.** `HttpTest.aNodeThatHasClosedDialsNobody`.
