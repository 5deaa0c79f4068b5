# Ambisonics with a head-locked pair were taken for 5.1

**Found by** an independent model tester of video publishing.

**How it showed.** A beep from the left was as loud on the right.

**Cause.** ffmpeg ignores an `SA3D` box that has such a pair, and AAC calls any six channels 5.1.

**Fix.** `Mp4Tags` reads that box, and refuses any order or scale of channels but that of AmbiX.

**Test.** `OrdinaryFilesTest.sixChannelsThatATagCallsAmbisonicAreNotSurround`.
