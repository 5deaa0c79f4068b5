# Cover art hid a film's spatial tags

**Found by** an independent model tester of file formats.

**How it showed.** With cover art before the tracks of an MP4, VR180 was stretched over the sphere, and ambisonics was mixed as 5.1.

**Cause.** ffprobe's number of a stream was taken for the place of its `trak` box. A cover is a stream and no track.

**Fix.** The box is found by the track's id, also for a correction's new sound.

**Cost.** None. Such a film must be published again.

**Test.** `SphereTagsTest.coverArtBeforeTheTracksHidesNoTag`.
