# Origins with little to spare still make viewers stall

**Open.** **Found by** a sweep of the origins' rate; see [narrow origins](../narrow-origins.md#the-sweep).

**How it shows.** The aim is no stall while the origins can send 1.3 times the base layers and their indexes. Small audiences and real TCP need more: the sweep has the figures.

**Causes.**

- On demand, a rush of newcomers leaves some buffers under 2 s. Each such player asks other sites, which fetch the same base layer again. `SecondSourceGate` holds that back for 4 s. If the buffer is still thin by then, the load doubles and stays so.
- On a real link of a few Mbps, a queue of 100 ms holds 30 packets. One base layer in slow start overflows it, TCP backs off for seconds, and the link idles. The simulator's origins lose no packets.
- A cold site's first viewer needs the catalog and two base layers within about 2 s, which is over twice the steady rate.

**Not tried.** An origin that knows its link could send in order of deadline, and never overflow the queue. A site could say that its sources are crowded, so that players stay. A site could fetch a base layer in small ranges, a window's worth at a time.

**Test.** `NarrowOriginsTest.norDoesAnybodyStallOnDemandWithLittleToSpare` is marked as a known bug.
