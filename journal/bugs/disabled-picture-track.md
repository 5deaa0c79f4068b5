# A disabled picture was published

**Found by** an independent model tester of video publishing.

**How it showed.** Of two tracks of one size, the show had the one that players do not show.

**Cause.** The largest was taken, and the first of equals.

**Fix.** An enabled track of the largest one's shape goes first. One of another shape may be a flat preview, and does not.

**Test.** `OrdinaryFilesTest`, the film `first-is-disabled.mp4`.
