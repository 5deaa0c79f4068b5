# Ambisonics from a WAV file became stereo, with no word of why

**Found by** an independent model tester of the fixes of publishing.

**How it showed.** Four untagged channels were copied from a WAV file into a MOV. Version 0.6.0 took them for AmbiX. Now `publish` said only that they are converted to stereo.

**Cause.** The first guess was that ffprobe invents the layout. It does not: ffmpeg guesses 4.0 as it reads the WAV file, and writes a real tag into the MOV, which ffprobe reports as it does that of four speakers.

**Fix.** The tag is still followed. The line now names it, and gives the command that makes a copy without it. The manual says how to avoid the tag.

**Not chosen.** Judging by the sound. In AmbiX the first channel has the energy of the other three together, but so it has in a stereo mix with two silent channels. Refusing would turn ordinary files away.

**Test.** `SphereTagsTest.speakersThatMayBeAmbixAreNamedWithAWayOutThatWorks`.
