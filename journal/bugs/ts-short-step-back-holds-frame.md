# A short step back of a transport stream's clock left a held frame

**Found by** the model that fixed [joined recordings](joined-ts-loses-frames.md).

**How it showed.** Two recordings of 2 s were joined, and the second's clock began 0.6 s before the first's ended. What should come at 3 s came at 3.64 s.

**Cause.** ffmpeg closes a step back twice if it is shorter than its limit for gaps, and a packet from before the step comes after one from behind it. `ClockJumps` lowered that limit only for steps of over 0.9 s, or of over 3 s beside a longer dropout.

**Fix.** `Interleaving` finds each step that both streams take and whose packets come mixed. The limit goes below those, however short. If it cannot, the file is refused.

**Failed attempt.** The first fix lowered the limit for every step of both streams. Of 30 joins it refused three that had been right, and put the sound of two out of step, by 0.17 and 0.31 s. ffmpeg also holds the limit against the first packet of the later stream, and closes its distance from the packet before. The limit must now lie above that distance, for longer steps too.

**Measured.** 84 joins had steps of 0.08 to 2 s, six frame rates and four codecs of sound. The 70 that had been right did not change. Of the other 14, ten are now right and four are refused.

**Test.** `BroadcastFilesTest.aShortStepBackHoldsNoFrame`, `norDoesOneThatFfmpegClosesOnce`, `aStepBackThatIsShorterThanThePicturesLeadIsRefused` and `soIsAShortOneBesideALongerDropout`.
