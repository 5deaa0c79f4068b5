# Scaling mixed one eye's floor into the other's sky

**Found by** an independent model tester.

**How it showed.** In a top-bottom film of another size than the show's, each eye had a spot at one pole that the other lacked.

**Cause.** The whole frame was scaled before the eyes were cut from it, since only that filter follows a change of size in mid-stream.

**Fix.** The frame is scaled to its first size, which mostly does nothing. Each eye is then cut out and scaled alone.

**Cost.** A stereo film that is scaled gets a new id. Publishing it again so makes a new version, and does not repair the one that 0.6.0 made.

**Test.** `SphereTagsTest.scalingMixesNeitherEyeIntoTheOther`.
