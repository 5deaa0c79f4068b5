# Idle sites take all of a far origin's connections

**Found by** an independent model tester of floods.

**How it showed.** With the connections of 240 idle sites open, an origin 40 ms away hung up on every sale and health check.

**Cause.** Each site kept 96 connections to a far origin, whatever the fleet's size, and a full port refused newcomers.

**Fix.** The edges divide half of the port among them, and a full port closes its longest idle connection. Places cannot be reserved by caller, since nobody is known at the accept.

**Cost.** In a fleet of over 85 edges, each keeps fewer connections ready for stripes: 68 at 120 edges.

**Tests.** `FetchingTest.aLargeFleetKeepsHalfOfAFarOriginsConnectionsFree` and `PortBoundsTest.aFullPortClosesItsLongestIdleConnectionForANewOne`.
