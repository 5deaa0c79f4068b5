# A moved store goes deaf when its former process comes back from a partition

**Found by** an independent model tester of the core.

**How it showed.** A store was cut off, taken for dead and moved. When the cut healed, the moved store said that neither peer answers, for as long as the former process ran.

**Cause.** Peers answer on the newest connection. The [earlier fix](left-behind-store-silences-moved.md) made a former process hang up only if it had just started. One that lost its id while it ran fell silent, and kept its connections.

**Fix.** That one hangs up too.

**Test.** `DiskIdentityTest.theProcessThatAMoveLeftRunningSavesWithNobody` shows the decision, and `PeersTest` the hanging up.
