# Switches of cameras used up a site's room for a failover

**Found by** an independent model tester of places and cameras, on real processes.

**How it showed.** The viewers of a full site of two machines switched to a camera with a larger base layer. After one machine's crash, the other had no room for them.

**Cause.** A kept place took the new camera's rate, and was checked only against the whole link. A place that had come from another machine could grow in the same way for as long as it lasted.

**Fix.** A place comes back at its old rate, and the difference passes the same test as a newcomer; see [one ledger of places](../one-ledger-of-places.md). At other machines, a switching player asks only as a newcomer.

**Cost.** A full site refuses a switch to a larger camera. If a site dies during a switch and its neighbors are full, the player loses up to a second before it asks again for its old camera.

**Tests.** `OnePlaceTest.switchesToALargerCameraLeaveTheRoomForAFailoverAndEverybodysPlace` and `RandomPlacesTest`.
