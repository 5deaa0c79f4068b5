# One link plays at two sites while the registrars are down

**Open.**

**Found by** reading the fix for [two windows at one site](two-windows-without-registrars.md).

**How it shows.** While no majority of the registrars answers, two players of one viewer that never meet at one site both get the base layer. The manual says that a link plays in one window at a time. Neither gets a grant, so the promises about grants hold.

**Cause.** Only the registrars know of both players, and a site sends the base layer without a seat so that play outlasts them.

**Why it is open.** Refusing the base layer without a seat would stop every viewer whenever the registrars are down. Otherwise sites would have to tell each other whom they serve, which needs a new message and still fails when they are cut off from each other.

**Test.** `RivalSessionsTest.onePlayerOfAViewerPlaysWhileTheRegistrarsAreDown`.
