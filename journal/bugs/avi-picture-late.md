# An AVI's picture was late

**Found by** an independent model tester of video publishing.

**How it showed.** With B frames, the picture came two frames after its sound.

**Cause.** An AVI gives frames no times, so ffmpeg dates each by when it leaves the decoder.

**Fix.** The first frame is moved to the start of its stream.

**Test.** `OrdinaryFilesTest`, the film `b-frames.avi`.
