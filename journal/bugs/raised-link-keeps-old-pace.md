# A raised `link_mbps` kept the old pace

**Found by** an independent model reviewer, who read the code and then showed it on real processes.

**How it showed.** A site's link was raised from 10 to 1,000 Mbps. A distant viewer still got 10.

**Cause.** `TcpControl` kept the rate of the edge's start as the limit of each paced socket. The heap, the threads, the tick's length and the cache's queues are sized at the start too.

**Fix.** The limit follows the machine's share, also on open sockets. The rest cannot all change in a running process. So an edge whose part of the link or the capacity has more than doubled, past 500 Mbps or 500 viewers, asks for a restart.

**Cost.** `map apply` exits with 3 for such an edit, which is in force all the same.

**Tests.** `TcpControlTest.aSocketsPaceFollowsAnEditOfTheLink` and `LiveConfigTest.aLinkThatOutgrowsTheEdgeHoldsAtOnceAndAsksForARestart`.
