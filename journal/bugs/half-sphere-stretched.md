# A 180-degree film was stretched around the viewer

**Found by** an independent model tester of video publishing.

**How it showed.** Its tag said that each eye covered half of the panorama, and it was published as a whole sphere.

**Cause.** ffmpeg reads the first version of the spherical tag without its crop.

**Fix.** The tag's XML is read from the track, and a crop is refused.

**Test.** `WrongFilmsTest.aTagMustGiveThePictureTheWholeSphere`.
