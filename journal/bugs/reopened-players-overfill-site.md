# Viewers who opened the next show filled a site to twice its number

**Found by** an independent model tester of places and cameras, on real processes.

**How it showed.** A site of two machines was full, and others waited. Its viewers closed their players and opened the next show 2 s later. Both they and the line got in, and one machine's crash then stalled half of them for good.

**Cause.** A machine let any viewer whom a sibling had named in the last 6 s into the room for a failover, as one who added nothing to the site. The sibling was well, and had given the place away.

**Fix.** With [one ledger of places](../one-ledger-of-places.md), siblings say exactly whose places they hold. A well sibling's viewer gets that room only provisionally, and leaves after 5 s if the site has grown.

**Cost.** One more message between siblings, five times a second, with 8 bytes for each viewer that has a place and is not heard. It waits for `upgrade finish`.

**Tests.** `OnePlaceTest.viewersWhoOpenTheNextShowWaitBehindThoseWhoTookTheirPlaces`, the two after it, and `RandomPlacesTest`.
