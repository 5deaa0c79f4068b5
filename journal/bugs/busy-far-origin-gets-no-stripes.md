# A busy, far origin takes four round trips for a base layer that is due

**Found by** a log of every request in random schedule 140,005,790, while looking for the cause of [a stall after a second fault](second-fault-behind-narrow-origins.md).

**How it showed.** An origin of 20 Mbps with `link_mbps`, 148 ms away, put a due base layer first and could send it in 72 ms. Yet such fetches took 540 to 690 ms.

**Cause.** The time went into TCP's slow start. A site avoids that by cutting the file into stripes, each on a connection of its own. But it did so only while no source was crowded, since a narrow link drops a burst. Sharp tiles keep a narrow origin busy nearly all the time.

**Fix.** An origin that knows its link starts its answers one after another, so stripes make no burst there. Such an origin now always gets them for a base layer that is due. The same fetches take 235 to 330 ms. A second origin is still asked only if the sources are wide.

Together with [the other fix](due-base-layer-is-fetched-in-background.md) from that log, the schedule went from 13 late draws of 16 to 2.

**Wrong guess.** The origin's link was thought to carry something else in that time. It did, but only because the base layer's one connection could not fill it.

**Cost.** Such a fetch is up to 16 requests instead of two, whose heads add 2% to its bytes.

**Test.** `FetchingTest.soDoesABusyOneThatPacesItsAnswersButNoSecondIsAsked`.
