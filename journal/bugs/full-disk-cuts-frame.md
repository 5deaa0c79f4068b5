# A disk that was full for a moment left a cut frame in a show

**Found by** an independent model tester of video publishing.

**How it showed.** The disk filled while one base layer was written. The show had a clip that did not decode, with status 0.

**Cause.** ffmpeg 5.1 exits with 0 when the write of its last bytes fails, and the errors of a run that exited with 0 were dropped.

**Fix.** Any error in a run on the packager's own files is a failure. That includes the run that decodes each clip to measure it.

**Checked.** A harmless message would now stop a publish, so the packager's tests were run with ffmpeg 5.1 and 9.0, and films of 1 to 60 frames a second were published with 5.1. None came.

**Test.** `WrongFilmsTest.aWriteThatFailsAsFfmpegEndsIsAFailure`.
