# An AV1 copy that waited for its twin let `publish` take H.264 off sale

**Found by** an independent model tester of the fixes.

**How it showed.** While such a copy [waited](av1-folder-sold-before-its-twin.md), `publish --codec av1` of its film exited with 0, and locked out devices without AV1.

**Cause.** `StoredVersions` assumed that origins publish every stored copy, so the title seemed to be in AV1 alone already.

**Fix.** It leaves out a copy that waits.

**Test.** `TwinsIT.aTwinThatIsCopiedInFirstWaitsForH264`.
