# A large failover stalls the own viewers of a site of several machines

**Found by** an independent model tester of the core.

**How it showed.** A site with 60 viewers was killed. Its neighbor had three machines, nine viewers and room for 34. In three runs at a byte scale of 0.05 it then held 34, 36 and 48, and three to nine of its own viewers stalled, for 2 to 240 s in all. At 0.2 it held 45, with no such stall within 40 s. With one machine on the same link it held 34, and none of its own stalled. 0.6.0 stalls too.

**Cause.** Each machine admits against its siblings' last reports, so in a rush several give the same room away. Also, `SliceTargets` weighs a machine's whole slice by its price, with no bound at its base layers, and a starved machine's price is low. One with 14 of the 48 viewers stayed at 17% of the link for a minute. That probably explains the run with 34 too, whose slices were not recorded.

**Open.**
