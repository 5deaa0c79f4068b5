# Sound fell out of step when it went from stereo to 5.1

**Found by** an independent model tester of video publishing.

**How it showed.** In a broadcast whose AC-3 changed its channels after 2 s, all later sound was late.

**Cause.** ffmpeg sets its filters up again at such a change, and the one that fills a late start then filled the time so far once more.

**Fix.** One ffmpeg decodes to stereo with timestamps, and a second keeps the time and encodes.

**Failed.** `-reinit_filter 0`, which the picture uses, ends with an error when the channels change.

**Test.** `OrdinaryFilesTest.soundStaysInStepWhenItsChannelsChange`.
