# Ambisonic sound did not turn with its picture

**Found by** a model's [reading of ffmpeg's reference](../conformance.md).

**Cause.** A spherical tag's turn was applied to the picture alone.

**Fix.** The two virtual microphones point to where the viewer's left and right lie in the source. The signs follow the picture's, and were not compared with a real camera's file.

**Test.** `SourceSoundTest.ambisonicSoundTurnsWithThePicture`. It needs the new arguments, so it was not run on the old code, whose microphones were fixed.
