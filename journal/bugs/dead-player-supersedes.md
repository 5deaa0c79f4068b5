# A player that no longer exists stops the one in use

**Found by** an independent model tester of failover. Testers of the player library and of the browser viewer found six more ways to the same end.

**How it showed.** A site was cut off or paused for 3 s, while its viewers' app was restarted. When the site came back, the new players stopped with `SUPERSEDED`.

**Cause.** The highest counter won, and each player counts from 1. So a counter said how many connections a player had made, and not whether anybody was watching on it.
The site that came back renewed the seats of its dead sessions, and one refusal by one registrar ended the living session.

**Fix.** A player now stops only for another that is alive and playing.

- A claim carries its counter only while its session is watched: playing, heard within 1 s, and not just back from a silence. Otherwise it carries 0.
- At one site, a playing hello beats a paused or silent session, whatever the counters.
- A site says *superseded* only if the winner is watched, and *idle* otherwise.
- A session ends for a claim at another site only when one registrar has named a winner for longer than a lease, so that the claim must have been renewed.
- A counter's low 24 bits mark the sitting, so a player knows its own. A goodbye from a site where it does not bid no longer stops it.

No message has changed. Safety does not rest on counters, so the seat model is as it was.

**Wrong turns.** These were given up on paper. Lowering only the claims of lapsed seats does not do, since requests that waited in TCP during the cut arrive with their old counters.
Having the loser try once more would stop a newer player of 0.4.0, which gives way at once. One was tried: a hello alone did not count as watched, and `SiteTest.aViewersNewestConnectionWins` showed that its loser was no longer told.

**Cost.** A player that another site's claim has beaten hears so about 1.5 s later. A second device that starts at another site may therefore wait that much longer for sharp tiles.
A late [*start*](late-start-of-dead-player.md) and a late [hello](late-dial-of-dead-player.md) were mended afterwards.

**Test.** `RivalSessionsTest`, of which `aClaimThatIsNotRenewedStopsNobody` and `aSilentSessionLosesItsSeatToALowerCounterAtAnotherSite` are this case, and `RivalPlayersTest`.
