# Refunds slowed with the fleet, and each waited for a silent site (fixed)

**Found by** an independent model tester of limits: 8 to 27 refunds a second with three sites, and 1.5 with one of them paused.

**The cause.** Each refund parsed the map, opened a connection to every origin and site, and waited up to 5 s for each. So an origin took only eight at a time.

**The fix.** An origin keeps its connections, and has one request at a time at each node, for all refunds that wait. A node that has let a request time out is in doubt at once for later refunds, while the origin goes on asking it. An origin now takes 256 at a time.

| Refunds a second, from 32 shop threads | 0.7.0 | Now |
|---|---|---|
| Three sites, for 10 s | 45 | 174 |
| One of them paused, for 15 s | 1.6 | 153 |

That is one run of each, without TLS, with all seven nodes and the shop on three cores. The paused figure includes the first wait of 5 s. The goal of 200 was not reached there, and no large fleet was measured.

**Cost.** A node's requests are 0.25 ms apart for each node of the fleet, so at 240 sites a refund may wait 60 ms for its turn. While a site has just returned, a refund may get 202 where 200 would be true.

**Test.** `CouriersTest`.
