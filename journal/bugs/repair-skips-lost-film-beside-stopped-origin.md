# Beside a stopped origin, a repair passes over a lost film of 0.6.0, and exits with 0

**Found by** an independent model tester of the fixes to films, traces and warming.

**How it showed.** The folder of a stereo show of 0.6.0 was lost, and one of two origins was down. Publishing the film again made a new version, and exited with 0 and no note. Sales of the old id, which tickets name, got 503. With both origins up it was mended.

**Cause,** by reading. `FilmVersions.earlierEncodings` leaves out a show that has no folder here unless `Publication.isLost`, which is false while any origin is silent. Nothing reports the doubt.

**Fix.** Doubt now counts the other way. The show is made again unless origins answer, and each of those has it.

**Test.** `EarlierEncodingTest.alsoIfItsFolderIsLostAndAnOriginIsDown`.
