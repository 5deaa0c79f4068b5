# HDR that followed SDR in a TS was not converted

**Found by** an independent model tester of the clients and connectors.

**How it showed.** After 1 s of SDR, an HLG programme was off by up to 37 of 255. A later part of 16:9 was stretched over the sphere.

**Cause.** Colors and shape were read once, at the start.

**Fix.** `PictureChanges` looks at every key frame of a TS, and refuses the file if its colors change or a part is no sphere.

**Cost and limit.** A TS is read once more, and its key frames are decoded. Other containers describe a track once, and are not searched.

**Test.** `BroadcastFilesTest.aLaterPartOfAnotherKindIsRefused`.
