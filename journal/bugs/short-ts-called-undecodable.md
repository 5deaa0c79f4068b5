# A short transport stream was called undecodable

**Found by** an independent model tester of films and their sale.

**How it showed.** A TS of 4 s with one key frame was refused: "none of its frames can be decoded".

**Cause.** The last resort for a sample was a seek to 0, which in a TS can land after the first key frame.

**Fix.** Second 0 needs no seek.

**Test.** `FrameOrderTest.aShortTransportStreamWithOneKeyFrameCanBeSampled`.
