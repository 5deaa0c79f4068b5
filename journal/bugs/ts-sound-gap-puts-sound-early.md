# After a long dropout, the sound of a TS was early

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The sound was missing from 1 to 13 s while the picture went on. All later sound came 12 s early. A dropout of the picture alone shortened the show.

**Cause.** ffmpeg takes a step of over 10 s in any one stream for a jump of the file's clock, and closes it.

**Fix.** `ClockJumps` takes a gap for a jump only if both streams have it. ffmpeg's limit is raised above every other gap.

**Failed attempt.** The first rule called a gap a dropout only if the other stream went on. A second tester lost the signal of both, and let them return 1.4 s apart: the sound was 11 s early again.

**Cost.** In such a file, a jump that is shorter than the dropout stays as a held frame with silence, as one under 10 s always does.

**Test.** `BroadcastFilesTest.pictureAndSoundStayInStepWhenOneDropsOut`, `theyStayInStepWhenBothDropOutAndReturnApart` and `aJumpOfBothIsClosedBesideADropoutOfOne`.
