# Origins with little to spare still make viewers stall

**Open.** **Found by** a sweep of the origins' rate. [The origin's queue](../origin-queue.md) has the figures, and what has been mended.

**How it shows.** The aim is no stall while the origins can send 1.3 times the base layers and their indexes. The simulator meets it for audiences that join over 8 s, but not for four viewers who join within one second.
Real processes miss it: by little on demand if the origins have `link_mbps`, by more in a premiere, and by a collapse if they have none.

**Causes.**

- A newcomer needs the catalog and two base layers within about 2 s, which is over twice the steady rate.
- A request that waits at an origin keeps its deadline when a more pressing viewer joins it.
- Without `link_mbps`, real answers fall silent for 1.5 s, most likely from lost packets. The site then gives them up and takes the origin for dead, so the same bytes are asked for again. The simulator's origins lose no packets.
- Without `link_mbps`, a site does not know the origins' backlog, and goes round an owner that only waits for them.

**Not tried.** The simulator's origins could lose packets. A site could keep what has come of an answer, and count any byte as a sign of life. An origin could learn its rate from the delays that sites see.

**Test.** `NarrowOriginsTest.norWhenAllJoinInOneSecond` is marked as a known bug.
