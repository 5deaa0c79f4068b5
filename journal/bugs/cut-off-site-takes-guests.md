# Viewers are steered to a site that can seat nobody

**Found by** the model that mended [that site's readiness](cut-off-site-looks-ready.md), in its log.

**How it showed.** A site had lost its registrars and its viewers. A neighbor went on sending it viewers, who got no sharp tiles there and left again.

**Cause.** Only its sessions told a site that it was cut off, so an empty one was in service.

**Fix.** A site takes no part in steering while the first group of registrars is out of reach.

**Cost.** None.

**Test.** `WarmingTest.anEmptySiteTakesNoGuestsWhileItCouldSeatNone`.
