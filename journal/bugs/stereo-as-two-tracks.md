# Stereo in two tracks lost its right channel

**Found by** an independent model tester of video publishing.

**How it showed.** An MXF and a MOV with a track for each channel gave the left one on both sides.

**Cause.** One track was chosen.

**Fix.** In MOV, MP4 and MXF, two single channels of one language are joined, in the order of their tags. More than two are refused, since they may be surround, ambisonics or several mixes.

**Test.** `OrdinaryFilesTest`, the film `two-tracks.mxf` and `right-track-first.mov`; `WrongFilmsTest.moreThanTwoSingleChannelsAreRefused`.
