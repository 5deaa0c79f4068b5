# A site that one viewer could still reach left the others stalled

**Found by** an independent model tester of failover.

**How it showed.** A site was cut off from 35 of its 36 viewers for 20 s. A quarter of all viewers stalled for 17 s, while the neighbor sold sharp tiles.

**Cause.** A site counts as in trouble only if it hears nobody. With one viewer left it seemed well, so the others' claims were [unconfirmed](../viewers-claims.md), and the neighbor takes only half its capacity of those.

**Fix.** A site remembers the largest audience that each neighbor has reported in the last five to ten minutes. It takes as many unconfirmed viewers as one neighbor has stopped hearing, and that neighbor's whole capacity if it has lost the majority. No message changed.

| Option | Why not |
|---|---|
| Call a site in trouble when eight viewers fall silent together | That is ordinary among 2,000, and eight ticket holders could make every claim at the neighbors good for sharp tiles |
| No limit on unconfirmed viewers | False claims could take all sharp tiles |
| Take each neighbor's capacity less the viewers that it hears | False claims could always take the place of a quiet neighbor's audience. It would mend [the case that is left](cut-before-anybody-came.md) |

**Cost.** The viewers get only the base layer while the cut lasts. For ten minutes after a neighbor's audience has left, false claims can take as much as they could beside an empty neighbor.

**Test.** `ClaimsTest.thoseWhomANeighborHasStoppedHearingAreServed`.
