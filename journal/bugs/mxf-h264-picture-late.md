# An MXF with H.264 was two frames late

**Found by** an independent model tester of the clients and connectors.

**How it showed.** With B frames, the picture came late and lost its last frames.

**Cause.** ffmpeg's own MXF writer leaves the order of the frames out of the index, so a frame is dated by when it leaves the decoder, [as in an AVI](avi-picture-late.md).

**Fix.** If the codec reorders frames and the index never does, they are dated by their count, since an MXF's rate is constant.

**Failed attempt.** The first expression lost one frame in about twenty, since `setpts` cuts 28.999 down to 28. It was at first mistaken for the test film's own coding error.

**Test.** `FrameOrderTest`, and `OrdinaryFilesTest` with the film `b-frames.mxf`.
