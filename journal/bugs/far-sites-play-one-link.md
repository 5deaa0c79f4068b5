# One link played at two sites that exchanged no claims

**Found by** an independent model reviewer, who read the [argument that no fix exists](cut-off-sites-play-one-link.md). It holds only if the players are cut off from each other's sites too, and far sites are not cut off at all.

**How it showed.** While the registrars were down, two players of one viewer both got the base layer if their sites were over two hops apart, or could not reach each other.

**Cause.** Claims went only to nearby sites. A player's standby at the other site told nobody anything, since a site without registrars offered no room.

**Fix.**

- With each list of claims, a site also tells one far site, in turn. A site now answers for every viewer that both have, and one that has answered is told each time.
- A site that hears two others claim one viewer passes each claim on as it comes. It keeps none to answer with later, which would let a dead player's claim last longer.
- A site without registrars lists a silent neighbor as worth a try, and offers a standby one place if its viewer is playing there. The player asks for that place, and the rule for two connections at one site decides.
- A player whose own site has no registrars stops at another site's *superseded*, if the winner's counter is above that of the connection that plays. Without that comparison, two players that swapped sites would both stop.

**Rejected.** To tell all sites every time would take 23 MB a second from a full site among 120. A message for standbys to carry claims in was not needed.

**Cost.** Only in such an outage: one more list in every 250 ms, connections to all sites, and dials of silent neighbors. In 32 simulated seconds, 20 viewers made 165 dials for 30 beside a dead site, and about one more move each when their sites were cut apart. Two players at far sites both play for up to a quarter of a second for each site in the cluster, and 2 s more. If both have been without a seat for 2.8 s, the older may be the one that goes on.

On two real edges that were no neighbors, the older player was stopped 1.9 s after the newer came.

**Tests.** `RivalStoriesTest`, `ClaimExchangeTest` and `CutOffRivalsTest`.
