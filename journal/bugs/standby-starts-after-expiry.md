# A standby could begin a viewing after its ticket had expired

**Found by** an independent model tester of tickets and access.

**How it showed.** A standby that was dialed with a good ticket could send *start* at any later time.

**Cause.** The ticket's life was checked only at the dial.

**Fix.** The site closes such a standby when its ticket expires. A player that is watching elsewhere dials it again with its pass. Refusing the *start* instead would have cost that player a dial in the middle of a failover.

**Cost.** One more handshake for a viewer whose standby was dialed before its pass came.

**Test.** `ViewerPortTest.aStandbyThatHasNotStartedEndsWithItsTicket`.
