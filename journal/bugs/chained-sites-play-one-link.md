# One link played at two sites that only other sites connected

**Found by** reading what the [argument that no fix exists](cut-off-sites-play-one-link.md) left out. It was shown on the sites' logic, and not on real processes.

**How it showed.** While the registrars were down, two players of one viewer both got the base layer if their sites could not reach each other, though both reached one far site, or a chain of neighbors led from one to the other.

**Cause.** A site remembered for 2 s who had claimed a viewer, and far sites tell it only once in a round of turns. Claims were passed on by one site at most.

**Fix.**

- A site remembers claimants for two rounds of turns. It still passes a claim on only as it comes.
- An answer makes a site tell the answerer every time only if it has one of the viewers named. Otherwise each viewer that had moved would have set its old site telling far sites.
- `ClaimRelay` sends a site's claims through the whole cluster once in a round of turns, and those that two sites have made four times a second.

**Wrong guess.** The earlier argument took it that a chain needs every claim sent everywhere all the time. Only the search must go everywhere, and it can be as slow as the turns.

**A trap.** A dead player's claim lasts 1 s. If it comes directly and then by the chain, it can seem to last the 1.5 s that end a session. So relayed claims count only after 2 s of their own.

**Cost.** Only while registrars are out of reach: a new message between sites, which earlier releases neither read nor hand on. By arithmetic, 40,000 viewers on 120 sites put 32 kB a second on each path between nearby sites, as much as the direct lists. Each site may remember one entry for each of those viewers. Both players go on for up to a quarter of a second for each site in the cluster, and about 5 s more.

**Tests.** `FleetClaimsTest`. Its six cases of a chain or a common site failed before the fix.
