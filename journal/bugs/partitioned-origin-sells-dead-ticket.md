# An origin that was cut off with one registrar sold a ticket that did not work

**Found by** an independent model tester of the cluster under partitions.

**How it showed.** An origin and a registrar were cut off during a `revoke`. The origin sold that viewer a ticket 12 s later, and it heard bad ticket. Every clock was right.

**Cause.** An origin [dates its tickets](ticket-after-revoke-is-dead.md) when it may be behind, and it thought so only after 10 s with no answer from any node.

**Fix.** It asks all registrars of the first group in each round, and dates its tickets unless most have answered in the last 2.5 s.

**Not chosen.** To date every ticket. Each second of sales would then change the rules on every node, and every revocation would rest on clocks.

**Test.** `AccessTest.aTicketFromAnOriginThatIsCutOffWithOneRegistrarFollowsARevocation`.
