# After a long dropout, the sound of a TS was early

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The sound was missing from 1 to 13 s while the picture went on. All later sound came 12 s early. A dropout of the picture alone shortened the show.

**Cause.** ffmpeg takes a step of over 10 s in any one stream for a jump of the file's clock, and closes it.

**Fix.** `TransportStream` tells dropouts, during which the other stream goes on, from jumps. ffmpeg's limit is raised above the longest dropout.

**Cost.** In such a file, a jump that is shorter than the dropout stays as a held frame with silence, as one under 10 s always does.

**Test.** `BroadcastFilesTest.pictureAndSoundStayInStepWhenOneDropsOut` and `aJumpOfBothIsClosedBesideADropoutOfOne`.
