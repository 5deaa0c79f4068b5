# A full site of four machines stalled without registrars

**Found by** an independent model tester of sites with several machines.

**How it showed.** The site's `capacity` let base layers take 55% of its link. It was cut off from the registrars for 40 s, and its viewers stalled, though its machines heard each other.

**Cause.** Without a seat, machines pooled only their floors, 48% of the link, while admission counted on 90%.

**Fix.** A machine that takes a lease from a keeper with no seat now obeys no other for 1.5 s, as a lender always did. While every machine is bound in that way, it does not matter who has the seat, so the pool is the whole link. That also covers shows with heavy base layers. With the same steps the site used all of its link, and none of 32 viewers stalled.

Floors also grow with `capacity`, to a machine's part of a full site's base layers. The lowest of the machines' files counts, and a report of 0.6.0 stands for the old floor. A keeper gives only floors that fit beside those of silent machines.

**Failed attempts.** Scaling the whole 36% with the capacity failed on paper: a dead machine of two would strand half the link, and the survivor could not carry the 55%. Capping the pool at the link left a machine that heard nobody a rate of 0, since it overestimates the others' floors. The longer test also showed that two machines claimed at once when the registrars returned, which delayed the site's grants by over a second. A machine now leaves those that go before it 0.2 s.

**Cost.** With a large capacity, a silent machine strands more of the link, up to an equal share. A report is 8 bytes longer.

**Limit.** With a machine silent and the registrars down at once, the others still have only their floors.

**Ended** in 0.7.0 by [fixed shares](../fixed-shares.md), with that limit. A share needs no registrar, and the site admits only what the others carry without one machine.

**Test.** `WholeSiteStoriesTest.aFullSiteSendsEveryBaseLayerBesideADeadMachine`, with and without registrars.
