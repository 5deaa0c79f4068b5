# An origin that started during a `revoke` sold a ticket that did not work

**Found by** an independent model tester of the core.

**How it showed.** `revoke` called a starting origin stopped, and exited with 0. In its first 2 s that origin sold the viewer a ticket, which heard bad ticket. Every clock was right.

**Cause.** A stopped node is trusted to catch up in its first round of news. But that round began before the node's port opened, and the command found the port closed before the others had saved the change. A starting site had the same gap, and the tester saw one admit the revoked ticket.

**Fix.** The first round waits for the port. The command tries the stopped nodes again once the others have answered. A node whose port is closed even then has its first round still before it.

**Cost.** One more refused connection for each stopped node, and a node's first round no longer overlaps the rest of its start.

**Test.** `StartingNodeTest` has one for each half.
