# A site of three machines held 23 viewers for a capacity of 20

**Found by** the model that [mended a larger excess](machines-pass-their-sites-limits.md), when it ran that tester's case again.

**How it showed.** Two viewers a second came to one machine, on paths of 40 ms, and a neighbor had room. A site of one machine held 20.

**Wrong guesses.** That the machines' counts lagged during moves, or that moves between them were admitted too freely. A log of every admission showed that all 20 places were counted exactly.

**Causes.** A refusal listed the other machines with the room that they keep for a failover. So a newcomer dialed each, at 160 ms a time, and was refused by each. By then it was short of time, and asked the first as a last resort, which takes a few on their word. Steering then moved such viewers to a sibling, which booked them as residents. That made room for the next few, until the reserve for a failover was used up.

**Fix.** A full site tells a newcomer that its other machines have no room. Steering moves an unconfirmed viewer only to another site. No player had to change.

**Other causes** of an excess were [a rush](failover-overfills-machines.md) and [a cut](parted-machines-admit-the-line.md).

**Tests.** `SiblingsViewersTest.aNewcomerToAFullSiteHearsThatOnlyOtherSitesHaveRoom` and `SiblingsSteeringTest.anUnconfirmedViewerIsSteeredOnlyToAnotherSite`. A simulated story with such paths passed without the fix too, and was dropped. On real processes the site then held 20 in one run. In another, which shared four cores with a second cluster, it held 40. That was not traced; a neighbor that is short of CPU offers newcomers no room, and they are then admitted by design.
