# A film's rotation tag turned the picture and not the sound

**Found by** an independent model tester of films and their sale.

**How it showed.** With a camera that hung upside down, a singer who was seen on the left and below was heard on the right and above.

**Cause.** ffmpeg applies the display matrix to the frames by itself, and the sound got only the spherical tag's turn.

**Fix.** The matrix's two mirrors are applied to ambisonic sound first. A rotation by other than a multiple of 90 degrees is refused, since it leaves no sphere.

**Cost.** Such a film gets a new id.

**Test.** `SphereTagsTest.soundIsMirroredAsThePictureIs`.
