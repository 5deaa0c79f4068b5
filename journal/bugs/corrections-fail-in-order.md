# The manual's three corrections failed in their order

**Found by** an independent model tester of the manual.

**How it showed.** The new sound, which the manual asked to be as long as the show before any cut, was refused after the cut.

**Cause.** It had to be as long as the version on sale, and nothing knew how that had been cut.

**Fix.** The recipes give the earlier cuts. A sound is matched by its length to the show or to one that it was cut from, and is cut and faded at the same seams. See [the decision](../versions-of-a-title.md).

**Cost.** None. A cut of release 0.7.0 has no recipe, and takes only a sound of its own length.

**Test.** `CorrectionsIT.theManualsCorrectionsWorkInTheirOrderAndASecondTime`, `ConcertIT.aMixOfTheWholeFilmFollowsEarlierCuts`.
