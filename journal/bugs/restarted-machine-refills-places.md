# A machine that restarts unheard gives its places away twice (open)

**Found by** reading the design of [fixed shares](../fixed-shares.md).

**How it shows.** One of a full site's two machines crashes, and the other takes its viewers as a failover. The first restarts, and reaches the registrars but not its sibling. It fills its own places with newcomers, so a site for 20 has 30. The link is not overbooked, since each machine keeps to its share of it.

**Cause.** It cannot tell a sibling that is cut off from one that is dead, and beside a dead one it must admit viewers.

**Not tried.** The registrars know how many seats each machine holds, and could tell it.

**Test.** None yet. One with a single machine could never pass, so it needs both machines and their registrars, and a cut between the two alone.
