# Four tagged speakers were taken for ambisonics

**Found by** an independent model tester of films and their sale.

**How it showed.** In a MOV with left, right, centre and surround in PCM, the singer became the height axis, and could not be heard.

**Cause.** AAC calls any four channels "4.0", so that layout counted as no tag in nearly every codec.

**Fix.** It does so only in AAC and ALAC. `publish` also prints a line whenever it takes untagged channels for ambisonics.

**Cost.** Such a film gets a new id. ffmpeg guesses "4.0" for four channels and writes that into a MOV, so ambisonics that it has exported as PCM now need their `SA3D` tag. Without it they become stereo, and `publish` says so.

**Test.** `SphereTagsTest.fourChannelsAreAmbisonicOnlyIfNoSpeakersAreTagged`.
