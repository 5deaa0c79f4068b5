# A dropout of the sound for an hour was called a failure of the machine

**Found by** a model that worked on other bugs of films.

**How it showed.** `publish` exited with 3, and said that ffmpeg "failed to compensate for timestamp delta".

**Cause.** ffmpeg's resampler holds all of a dropout's silence in one buffer of limited size. It filled 2,700 s of stereo at 48 kHz, and not 3,600 s.

**Fix.** That error is now a refusal of the file, with status 2 and the dropout's length.

**Not chosen.** A fixed limit in the probe would refuse files that can be published, such as one that `--seconds` cuts before its dropout.

**Test.** `WrongFilmsTest.aDropoutThatIsTooLongToFillIsRefused`.
