# An origin on most registrars' side of a split sells a ticket that does not work

This is open. It was found by an independent model tester of the fixes for tickets and caches.

**How it shows.** An origin and two registrars are cut off from the operator and the sites. `revoke` exits with 3, and is in force at the nodes that it reached. The origin then sells that viewer a ticket, which hears bad ticket. Every clock is right. A ticket that is sold once the network is whole works.

**Cause.** An origin [dates its tickets](partitioned-origin-sells-dead-ticket.md) only while most registrars are silent, but a revocation takes force without them.

**Ways that we considered, and did not build.** To date tickets whenever any origin or site is silent would make revocations rest on clocks for most of a large fleet's life. To let a revocation wait for most registrars would leave the viewer playing at sites that the operator can reach.

**Test.** `AccessTest.aTicketFromAnOriginThatIsCutOffWithMostRegistrarsFollowsARevocation` is marked as a known bug.
