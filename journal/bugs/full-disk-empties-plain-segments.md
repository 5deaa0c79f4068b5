# A full disk left empty segments in a plain rendition

**Found by** an independent model tester of corrections.

**How it shows.** The disk was full for a moment during `publish --plain`. The command exited with 0, and origins sent empty segments with status 200, for a CDN to keep.

**Cause.** ffmpeg's HLS muxer says nothing of a write that fails, and the check looked only at names.

**Fix.** ffmpeg gives the fragments through a pipe. `PlainOutput` writes each, and puts its length and digest in the ladder. An origin checks a file before it sends any of it. See [the decision](../digests-for-every-file.md).

**Cost.** The ladder grows by about 100 bytes a file; 0.7.0 skips the new field. An origin reads a file twice for its first viewer, and keeps up to 24 MiB of checksums.

**Test.** `PlainRenditionTest.aSegmentThatCannotBeWrittenFailsTheRendition` and `PlainSenderTest.aDamagedFileIsNotServedUntilItIsMended`.
