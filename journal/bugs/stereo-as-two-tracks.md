# Stereo in two tracks lost its right channel

**Found by** an independent model tester of video publishing.

**How it showed.** An MXF and a MOV with a track for each channel gave the left one on both sides.

**Cause.** One track was chosen.

**Fix.** In MOV, MP4 and MXF, two single channels of one language are joined, in the order of their tags. More than two are refused, since they may be surround, ambisonics or several mixes.

**The first fix had three faults**, which an independent model tester of it found. It took a commentary for the right channel. And ffmpeg's `join` ends with the shorter track and ignores timestamps, so the show fell silent or out of step. Tracks with such marks are now left out, and each side is filled out before the join. `amix` was tried in its place, and in ffmpeg 5.1 also stopped with the shorter track. The tests are `aCommentaryIsNoChannelOfTheConcert`, `short-right-track.mov` and `aRightTrackThatStartsLateStaysInStep`.

**Test.** `OrdinaryFilesTest`, the film `two-tracks.mxf` and `right-track-first.mov`; `WrongFilmsTest.moreThanTwoSingleChannelsAreRefused`.
