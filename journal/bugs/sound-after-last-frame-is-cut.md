# Sound that outlasted the picture was cut off

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The picture dropped out at 3 s and did not return. The show ended there, though its sound had 8 s.

**Cause.** The show ended with the last frame.

**Fix.** The last frame is held until the sound's end, rounded to a second, so that a packet or two more add no segment.

**Failed attempt.** A second tester spoiled the last timestamp of a TS's sound, and the error became a frozen tail. In a TS, over a second of sound must now follow the last frame.

**Test.** `BroadcastFilesTest.theLastFrameIsHeldOnlyForRealSound` and `WrongFilmsTest.soundThatOutlastsThePictureIsKept`.
