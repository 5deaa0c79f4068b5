# A reload lost its place to a newcomer

**Found by** an independent model tester of places and cameras, on real processes.

**How it showed.** A site was exactly full, and nobody waited. A viewer's application died and was back in 2 s. A newcomer had come in between, and had the place.

**Cause.** Kept places were entries of the waiting line, and were made only if the line had somebody in it or the site was past its limit.

**Fix.** Every place outlasts its connection by 5 s, and stays booked in the [ledger of places](../one-ledger-of-places.md).

**Cost.** A tab that is closed without a word holds its place for 5 s at any site, so a newcomer to a nearly full one may go to a neighbor.

**Tests.** `OnePlaceTest.aReloadKeepsItsPlaceThoughNobodyWaitedWhenItBegan` and `RandomPlacesTest`.
