# What a player of 0.7.0 shows in a dropout is not counted

**Found by** an independent model tester of the storefront. It was [fixed for later players](dropout-takes-songs-from-plays.md). It is open.

**How it shows.** A viewer's link is down for 9 s, and its player goes on from its buffer. The viewing's record lacks those nine seconds, so a song that was heard in full may have no play.

**Cause.** Such a player cannot [name its played parts](../played-parts.md). Only its bids show them, and it sends none without a link. To infer them from the time played would be wrong if the viewer had also sought. The test has no seek. It runs today's player at sites that do not ask for its parts.

**Test.** `RandomPlaysTest.bidsAloneGiveWhatWasDrawnInADropout`, which is marked as a known bug.
