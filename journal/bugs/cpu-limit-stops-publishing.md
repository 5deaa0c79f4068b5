# No film can be published under a limit on CPU time

**Found by** an independent model tester of the fixes of publishing.

**How it showed.** Set a hard limit of 300 s of CPU for each process, as with `ulimit -t`, for a user who may not raise it. Publish a film of one second. The command exits with 3: "ffmpeg could not encode film.mp4: setrlimit: Operation not permitted". Version 0.6.0 publishes the film.

**Cause.** `RowEncoder` now gives each encoder `-timelimit`, which by its formula is about 4,000 s for 4K at 30 frames a second. If the inherited limit is lower, ffmpeg prints that line, and `Ffmpeg.finishCleanly` takes any line for a failure.

**Fix.** The limit is taken out again. It was only a second guard against [the encoder's loop](stereo-av1-publish-never-ends.md), whose cause is mended. No test shows this.
