# A machine that restarts unheard gives its places away twice

**Found by** reading the design of [fixed shares](../fixed-shares.md).

**How it showed.** One of a full site's two machines crashes, and the other takes its viewers as a failover. The first restarts, and reaches the registrars but not its sibling. It filled its own places with newcomers, so a site for 20 had 30. The link was not overbooked, since each machine keeps to its share of it.

The test found two more of the kind. A cut that began later did the same once the sibling's last word had lapsed. And when the unheard sibling died, only 12 of its 20 viewers were taken, since the machine did not know their names.

**Cause.** It could not tell a sibling that is cut off from one that is dead, and beside a dead one it must admit viewers.

**Fix.** Machines that miss each other [talk through the first registrars](../fixed-shares.md#machines-that-cannot-hear-each-other). One that misses a sibling takes newcomers only once the registrars have answered for 350 ms. A sibling that reaches neither is still taken for dead, as any design must; its viewers have no seats.

**Test.** `PartedMachinesTest`.
