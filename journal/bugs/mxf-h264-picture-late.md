# An MXF with H.264 was two frames late

**Found by** an independent model tester of the clients and connectors.

**How it showed.** With B frames, the picture came late and lost its last frames.

**Cause.** ffmpeg's own MXF writer leaves the order of the frames out of the index, so a frame is dated by when it leaves the decoder, [as in an AVI](avi-picture-late.md).

**Fix.** If H.264 reorders frames and the index never does, the decoder's delay is taken off their times.

**Failed attempts.** Frames were first dated by their count. That lost one in about twenty, since `setpts` cuts 28.999 down to 28, which was mistaken for the test film's own coding error. A second tester then showed that each damaged frame moved all later ones forward, even in MPEG-2 files whose times were right.

**Test.** `FrameOrderTest`, and `OrdinaryFilesTest` with the film `b-frames.mxf`.
