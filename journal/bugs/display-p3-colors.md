# A film in Display P3 came out pale

**Found by** an independent model tester of video publishing.

**How it showed.** Its colors were passed on as if they were BT.709.

**Cause.** Only BT.2020 was mapped, and HDR was always taken for BT.2020.

**Fix.** `ToneMap` takes its matrix from the primaries and its curve from the transfer.

**Test.** `OrdinaryFilesTest`, the film `display-p3.mp4`.
