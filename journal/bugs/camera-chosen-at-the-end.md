# A camera that is chosen at the end is not shown

**Found by** an independent model tester of the pages. It is open.

**How it shows.** After the show has ended, the list names the chosen camera, and the last picture of the old one stays.

**Cause.** The page changes cameras when the new one has a picture. At the end the playhead is past the last segment, so the Java player switches at once and fetches none.

**Remedy, not tried.** An ended player would have to fetch the last segment for the new camera, and so take a place at a site again.

**Test.** `BrowserEmbeddingIT#aCameraThatIsChosenAtTheEndIsShown` is expected to fail.
