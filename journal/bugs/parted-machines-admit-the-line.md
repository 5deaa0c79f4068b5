# A short cut between a full site's machines stalls all its viewers

**Found by** an independent model tester of the core.

**How it showed.** At a site of three machines and 60 Mbps, 35 viewers played and 35 waited in line. One machine was cut off from the other two for a second. The site then held 51 viewers, and still did 50 s later. All 35 who had been playing stalled, for 474 s in all, with no sign of an end. Without the cut nobody stalled. 0.6.0 does it too.

**Cause.** After 0.3 s of silence, `LinkLease.shareFor` leaves a sibling's viewers out of the count, and sets only its floor aside, though they use more. So both sides of the cut find room, and call their lines. Nobody is sent away when the reports return, and the base layers need more than the link.

**Open.**
