# An interlaced film that changed its size was refused

**Found by** an independent model tester of video publishing.

**How it showed.** The progressive twin was published whole.

**Cause.** The deinterlacer came first, and only the scaler follows a change of size.

**Fix.** The fields are scaled to the probed size first, which does nothing to a film of one size.

**Test.** `OrdinaryFilesTest.anInterlacedPictureMayChangeItsSize`.
