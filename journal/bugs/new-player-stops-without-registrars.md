# A player that begins while the registrars are down stops for the older one

**Found by** an independent model tester of the fixes for superseded players, by reading.

**How it showed.** A new player heard that its site had no registrars, and was then told of the viewer's older player at another site. It stopped, where it should have passed that one.

**Cause.** [An earlier fix](two-windows-without-registrars.md) made one beat of standing 2 count like a seat, so that somebody would give way. A seat shows that the player has beaten its rivals, and such a beat does not.

**Fix.** Without a seat, a player gives way only from 2.8 s after its first such beat. Of two that begin in one outage, the older gets there first. A player that passes a rival also takes a lead of 64, since the rival's count rises each time that it moves, and players without registrars move often.

**The wait was first 5 s,** for which the test that a player gives way by 3 s was loosened. In 150 simulated outages, on near, far and cut-off sites with round trips of 20 to 300 ms, the older player never outlasted the newer with either wait. With no wait it did in 41 of 90. So the wait was shortened, and the test is strict again.

**Cost.** Two players that begin within 2.8 s of each other take turns for the rest of that time. One that meets its rival only later than that is still judged by its counter, so the older may be the one that goes on.

**Test.** `RivalPlayersTest.oneThatHasJustBegunWithoutRegistrarsPassesItsPredecessor`.
