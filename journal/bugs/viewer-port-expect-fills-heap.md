# Connections with no ticket filled a site's heap

**Found by** an independent model tester of tickets and access.

**How it showed.** Six connections repeated a request with an `Expect` header on the viewer port, and read no answer. The site's viewers heard nothing.

**Cause.** As [on the cluster port](cluster-port-expect-hangs-node.md). A request with a body did the same.

**Fix.** `BodilessRequests` answers nothing itself, so a stranger gets one answer from `Handshake`, which hangs up.

**Test.** `ViewerPortTest.aStrangerGetsOneAnswerHoweverManyRequestsItSends`.
