# A fast capture was refused as "0 x 0"

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A TS of 60 Mbps that began between key frames, as every capture does, was refused for the size of its picture.

**Cause.** The probe of 5 MB ended before the first key frame.

**Fix.** The [longer probe](fast-ts-loses-sound.md).

**Test.** `BroadcastFilesTest.aFastStreamMayBeginBetweenKeyFrames`.
