# One link plays at two sites while the registrars are down

**Found by** reading the fix for [two windows at one site](two-windows-without-registrars.md).

**How it showed.** While no registrar answered, two players of one viewer that never met at one site both got the base layer. Neither got a grant.

**Cause.** Only the registrars knew of both players, and a site sends the base layer without a seat so that play outlasts them.

**Fix.** A site without its registrars sends its watched claims to the sites near it four times a second. Those are its neighbors, their neighbors, and the sites whose neighbor it is. Each answers with the claims of its own that beat them, so it is enough that one of the two has lost the registrars. A session that has been beaten for 1.5 s without a break is superseded. A dead player's claims, or a backlog of them, do not last that long.

**Rejected.** The sites' reports already list their viewers, but by a 32-bit hash and with no counter, and a collision would stop a stranger. Asking every site needs connections that operators were never told to allow.

**Cost.** A new message between sites, which earlier releases ignore: 96 bytes a second for each viewer and nearby site, only during such an outage. [Far and cut-off sites](far-sites-play-one-link.md) came later.

**Test.** `RivalSessionsTest.neighborsWithoutRegistrarsLetOnlyTheNewerPlayerPlay`, and the three after it.
