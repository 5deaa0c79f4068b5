# A ticket from an origin with a fast clock outlived its revocation

**Fixed** with [the control log](../revocations-in-the-log.md). A sale and a revocation are now ordered by their indexes, and no ticket is dated. `AccessTest.aRevocationEndsATicketWhoseOriginItMisses` tests it. The rest of this page is from before.

**Found by** an independent model tester of the core.

**How it showed.** An origin whose clock was ten minutes ahead sold a ticket while it heard nobody, and was stopped. `revoke` exited with 0, and the ticket still played with every node up.

**Cause.** An origin that may have missed a revocation [put its wall clock](ticket-after-revoke-is-dead.md) in the place of the ticket's serial. It noted that for later revocations to go above, but only on its own disk. An operator's clock that was behind had the same effect.

**Fix.** The serial is again only what the origin knows. The date has claims of its own: the origin's wall clock, and how long its process has run.

- Each node that hears the origin from another machine notes in the rules when that process began, by its own clock. All sites count as one witness, whose earliest time is kept.
- `SaleDates` takes the earlier of the origin's date and the witnesses'. Theirs is the earliest, or of three or more the second earliest. A date of a process that nobody has heard counts for nothing.
- A node by whose clock that process has yet to begin bears witness that its dates count for nothing.
- A revocation that misses an origin goes above the clocks of the nodes that confirm it, but for the fastest of three or more.

So one clock that is ahead at a sale, or behind at a revocation, saves no ticket.

**What is left.** The origin's clock and those of nearly all its witnesses are ahead of the operator's and of nearly every node that confirms, and the revocation misses that origin. Unless the error shows before that much time has passed, every node then holds what it would
if the clocks had been right and the sale had followed the revocation. That ticket [must work](ticket-after-revoke-is-dead.md), so one of the two gets a wrong answer. Repeating `revoke` while that origin runs ends the ticket.

**Failed attempt.** At first only sites were witnesses, the slowest of them dated a sale, and the fastest node dated a revocation. An independent model tester of that fix showed that a ticket which was sold after a revocation then died if its origin restarted before a site ran, or if any one clock was wrong.
A site on the origin's own machine also bore out its fast clock. Machines are now told apart by their hosts in the cluster file. If all nodes have one host, each is a witness.

**Not chosen.**

- To go above each origin's clock as the nodes last heard it. Nobody had heard this one.
- To have the origin raise the revocation when it returns. It may never return, and the ticket would play until then.
- To date nothing, which would bring back the dead ticket with every clock right.

**Cost.** A ticket that was sold with no receipt after a revocation which its origin had missed is refused until another node hears that process, and for good if none ever does. It is also refused at sites of earlier versions.
The rules gain an entry for each witness of each start of an origin, five as a rule. `revoke` asks twice if it misses an origin while the nodes' clocks are over 0.2 s ahead.

**Tests.** `SaleDatesTest`, and in `AccessTest`, `aDatedTicketWorksThoughItsOriginRestartedBeforeAnySiteHeardIt`, `aDatedTicketEndsThoughTheRevocationMissesItsOriginAndComesFromASlowClock` and `soDoesOneWhoseOriginNobodyHeardWhateverItsClockSaid`.
`AccessTest.andOneWhoseWitnessesWereAllAheadOfTheRevocationsClocks` is marked as a known bug.
