# An origin on most registrars' side of a split sells a ticket that does not work

**Fixed** with [the control log](../revocations-in-the-log.md). A revocation now acts only once most registrars have committed it, and every sale reads them first. `AccessTest.anOriginThatHearsOnlyTheLogSellsTicketsThatFollowEachRevocation` and `withTwoMembersDownViewersJoinAndMoveButNothingIsSoldOrRevoked` test it. The rest of this page is from before.

It was found by an independent model tester of the fixes for tickets and caches.

**How it showed.** An origin and two registrars were cut off from the operator and the sites. `revoke` exited with 3, and was in force at the nodes that it reached. The origin then sold that viewer a ticket, which heard bad ticket. Every clock was right.

**Cause.** An origin [dated its tickets](partitioned-origin-sells-dead-ticket.md) only while most registrars were silent, but a revocation takes force without them.

**Fix.** It also dates them while no site has answered in the last 2.5 s. A sale that names the revocation's [receipt](ticket-after-revoke-is-dead.md), as `lumen ticket` does, works in any split.

**Failed attempt.** An origin asked only one site, at random, in each round. An independent model tester of that fix stopped one of two sites, and a third of the tickets were dated. With 90,000 revocations the other site then used six times the CPU. An origin now also asks the site that answered last.

**Cost.** That is one more request in each round. While no site answers, each second of sales changes the rules on the other nodes.

**What is left.** The origin hears most registrars and some site, the operator reaches only other sites, and the sale names no receipt. Nothing then passes from the command to the origin, so only clocks can order the two, and we turned these down:

- To date every ticket would order them by clocks. Every revocation that misses an origin, as one does after any crash, would then rest on clocks too. If those of the operator and the nodes had been set back, as one machine's can be, it would end no ticket of that lost time. Today no clock can save a ticket that a healthy origin has sold.
- To let a revocation wait for most registrars would leave the viewer playing at sites that the operator can reach.
- To sell nothing unless every site answers would stop all sales while any is down.

**Second failed attempt.** An independent model reviewer proposed to order the two by uptime, and we built that. Every ticket carried its origin's uptime. A node that took a revocation noted each origin's uptime with it, as last heard and carried forward on its own monotonic clock.
A ticket stood if both that note and the wall clocks put it later. On real processes the ticket from the split then played. But so did a revoked one:

1. The machine of a site and the operator is frozen with its clocks, as a paused virtual machine is. We used `SIGSTOP` and libfaketime.
2. A healthy origin sells the ticket 15 s later.
3. The machine goes on, cut off from the rest, and the revocation reaches its site. Both of its clocks put that before the sale, and the site welcomes the ticket.

That site holds what it would if it had never been frozen and the sale had come later, so no rule can give both tickets the right answer.

We keep the refusal, which another ticket mends. After status 3 the operator is told to repeat the command, and that ends this ticket in any case.

**Tests.** `AccessPartnersTest`, and in `AccessTest`, `soDoesOneFromAnOriginThatHearsEveryRegistrarAndNoSite` and `aSaleWithAReceiptFollowsThatRevocationAndNoLaterOneOnAnyClock`. `aTicketFromAnOriginThatIsCutOffWithMostRegistrarsFollowsARevocation` is marked as a known bug.
