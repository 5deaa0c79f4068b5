# Ambisonics from a WAV file became stereo

**Found by** an independent model tester of the fixes of publishing.

**How it showed.** Four untagged channels were copied from a WAV file into a MOV. Version 0.6.0 took them for AmbiX, and 0.6.1 for speakers, which it mixed to stereo.

**Cause.** The first guess was that ffprobe invents the layout. It does not: ffmpeg guesses 4.0 as it reads the WAV file, and writes a real tag into the MOV, which ffprobe reports as it does that of four speakers.

**First fix.** The tag was still followed, and a line named the doubt. The wrong sound was sold all the same, to anybody who did not read that line.

**Fix.** Nothing in the file decides it, so such a film is refused, as other ambiguous sound is. `--sound ambix` or `--sound speakers` says which it is. With `speakers` the recipe and the id are those of 0.6.1.

**Not chosen.** Judging by the sound. In AmbiX the first channel has the energy of the other three together, but so it has in a stereo mix with two silent channels.

**Test.** `SphereTagsTest.fourChannelsThatMayBeSpeakersOrAmbixAreNotGuessed`.
