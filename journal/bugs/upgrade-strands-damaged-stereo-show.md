# A stereo film of 0.6.0 could no longer be repaired

**Found by** an independent model tester of the fixes of publishing.

**How it showed.** A stereo show of 0.6.0 lost a pack. Publishing the film again exited with 0, but made another show. The one that tickets and showings name stayed damaged.

**Cause.** The fixes to the scaling of eyes, to the turn of ambisonics and to sound tagged 4.0 change the bytes, and so the id. Another build of ffmpeg had always done the same in silence.

**Fix.** After its commit, `publish` reads every other show on sale that has the same film and codec, in a folder or a bucket. It encodes the damaged segments with the filters of 0.6.0, and writes them if they match the show's digests. If they do not, the status is 3. The old show keeps its date, so the corrected one stays the newest.

Reading this code also showed that a sale by the old H.264 id gave the newer one, since `onSale` sought the film's newest H.264 show for any id. Now only an AV1 id is replaced.

**Not chosen.** Going on with the old encoding for such a film: its sound would stay wrong. Doing so only where the old show is damaged: two origins would then publish different ids.

**Cost.** The repair also encodes and stores the new version. AV1 at two frames a second is not encoded in the old way, which could hang, so its repair may end with 3.

**Test.** `EarlierEncodingTest`, and `WholeFilmTest.aSaleByAnH264IdIsNotForAnotherEncodingOfItsFilm`.
