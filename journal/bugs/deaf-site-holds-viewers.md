# Viewers wait over 3 s at a site that can send but not hear

**Found by** the conformance runs, and traced by a model that read them.

**How it showed.** After a one-way cut, viewers waited 3.15 to 5.03 s for base layer.

**Cause.** The site went on beating, so it was never silent. Its beats echoed the same bid for seconds, which the player ignored.

**Fix.** A site whose beats show that it has heard no bid for 1 s, though one was sent half a second ago, counts as silent. A site that is short of CPU reads bids late, and is exempt.

**Cost.** A dropout of the viewer's uplink alone now starts a search, as one of both directions does.

**Test.** `RedialingTest.aSiteThatBeatsButHearsNoBidIsLeftWithinThreeSeconds`.
