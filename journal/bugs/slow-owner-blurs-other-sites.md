# A site with a slow path blurred the viewers of other sites

**Found by.** An independent model tester of the caches and warming.

**How it showed.** The origins' path to an empty site fell to 4 Mbps. A crowd at another site then saw only the base layer in up to a third of its seconds.

**Cause.** Sharp tiles left only an owner that failed. A slow one answered pings, and held each request for 8 s.

**Fix.** The [bounded wait for an owner](warm-waits-for-full-owner.md) ends sooner for a tile with a deadline: while an origin can still bring it, but not before the owner has had twice the time of a fetch.

**Cost.** The origins send a second copy of what is late. In the simulator, the first attempt changed neither quality nor stalls in `scenarios/narrow`, and cost `cold-premiere` with wide origins 0.01 dB in its worst 5%. `NarrowOriginsTest` still finds no stall.

**Test.** `ThroughOwnersTest.aCrowdsTileLeavesASlowOwnerAndTheNextGoesRoundIt`.
