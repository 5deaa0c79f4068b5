# Joined recordings whose clocks both began at zero gave a wrong show

**Found by** an independent model tester of the clients and connectors.

**How it showed.** Two recordings of 50 frames a second gave a show of 32. Two of 4 s gave 12 s, with a held frame between them. A dropout in the first put its sound out of step.

**Cause.** All times were sorted together, so one recording's frames fell between the other's, and hid its dropouts. And ffmpeg closes a step back twice if it is shorter than its limit for gaps: the first recording's last packets come after the second's first, and are then a gap that it keeps.

**Fix.** `StreamClock` sets the recordings apart before anything is sorted. `ClockJumps` puts the limit below the shortest step back, and refuses the file if a dropout needs it higher, or if a recording without sound lies between two with it.

**Failed attempts.** The first fix passed over every step of under 3 s, so five clips of 2 s still gave 18 s. It also took the few frames between a dropout and a join for wrong timestamps, since the clock came back near to where it had left, and refused the file. And it wanted sound in every recording, until a second tester joined silent credits to a concert. The mend for that took an intro with 1 s of sound for a silent one, and put all later sound 4 s early; such a file is refused.

**Later.** [Shorter steps](ts-short-step-back-holds-frame.md) still left a held frame.

**Test.** `BroadcastFilesTest.recordingsWhoseClocksBothBeginAtZeroFollowEachOther`, `aDropoutIsNotHiddenByAnotherRecordingOfTheSameTimes`, `theFramesBetweenADropoutAndAJoinAreNoError`, `theFirstAndLastRecordingsMayHaveNoSoundButNotOneBetween`, `aJingleDoesNotPassForNoSound` and `aStepBackThatIsShorterThanADropoutIsRefused`.
