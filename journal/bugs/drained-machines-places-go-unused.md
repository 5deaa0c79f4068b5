# A half-empty site refused viewers while one machine was drained

**Found by** an independent model tester of sites of several machines.

**How it showed.** Oslo had 12 viewers for 20 places, all on one of its two machines. It refused newcomers, and buyers in Oslo were sent to Sydney.

**Cause.** [Fixed shares](../fixed-shares.md) divided the places as they divide the link. But places are no promise about bytes, so they need not be fixed.

**Fix.** The machines in service share out the free places of a sibling that drains, or that has been silent for a minute. They also keep room only for the viewers that a drained sibling still has. The router counts likewise.

**Cost.** While a machine is out, a site takes its whole capacity on less link, so pictures are softer than if newcomers went to a neighbor with room. Steering and the router still move them by price.

**Tests.** `OnePlaceTest.aMachineTakesNewcomersForTheFreePlacesOfADrainedSiblingAlsoOnceThatHasStopped`, the one after it, and `RouterTest.aMachineHasThePlacesOfASiblingThatIsDrainedOrDeadAndNoMore`.
