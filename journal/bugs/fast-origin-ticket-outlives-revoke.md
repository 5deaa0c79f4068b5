# A ticket from an origin with a fast clock outlived its revocation

**Found by** an independent model tester of the core.

**How it showed.** An origin whose clock was ten minutes ahead sold a ticket while it heard nobody, and was stopped. `revoke` exited with 0, and the ticket still played with every node up.

**Cause.** An origin that may have missed a revocation [put its wall clock](ticket-after-revoke-is-dead.md) in the place of the ticket's serial. It noted that for later revocations to go above, but only on its own disk. An operator's clock that was behind had the same effect.

**Fix.** The serial is again only what the origin knows. The date has claims of its own: the origin's wall clock, and how long its process has run.

- Each site notes in the rules when that process began, by the site's clock. The earliest of those times is kept.
- `SaleDates` takes the earlier of the origin's date and the sites'. A date of a process that no site has heard counts for nothing.
- A revocation that misses an origin goes above the clock of every node that confirms it.

So one clock that is ahead at a sale, or behind at a revocation, saves no ticket. That takes the origin's clock and that of every site that has heard it to be ahead of the operator's and of every node that confirms.

**Not chosen.**

- To go above each origin's clock as the nodes last heard it. Nobody had heard this one.
- To have the origin raise the revocation when it returns. It may never return, and the ticket would play until then.
- To date nothing, which would bring back the dead ticket with every clock right.

**Cost.** A ticket that was sold after a revocation which its origin had missed is refused until a site hears that process, and for good if none ever does. It is also refused at sites of earlier versions, and if any site's clock was far enough behind.
The rules gain an entry for each start of an origin. `revoke` asks twice if it misses an origin while a node's clock is over 0.2 s ahead.

**Tests.** `SaleDatesTest`, and in `AccessTest`, `aDatedTicketEndsThoughTheRevocationMissesItsOriginAndComesFromASlowClock` and `soDoesOneWhoseOriginNobodyHeardWhateverItsClockSaid`.
