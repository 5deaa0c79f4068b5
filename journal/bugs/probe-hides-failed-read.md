# A failed read shortened the list of a film's packets

**Found by** an independent model tester of films and their sale.

**How it showed.** The disk failed while ffprobe listed the packets, and was sound again for the encoding. A TS with a dropout was published with its later sound 11 s early. A whole MP4 was refused as cut short.

**Cause.** ffprobe takes a failed read for the file's end, says nothing and exits with 0.

**Fix.** Every run of ffprobe is made twice, and both must say the same. ffmpeg, which names a failed read, also counts the packets, and a shorter list ends the publish with 3. A file that cannot be opened as a film is read through before it is blamed. More of the system's errors are known by name, such as those of an expired login to a share.

**Wrong guess.** Two equal lists seemed enough. But a disk that fails in one place for a while ends both there, which is why ffmpeg counts.

**Cost.** The film is read two more times before the encoding, and a TS or an AVI more.

**Test.** `MisreadFilmsTest.theListOfPacketsIsWhole` and `theProbeFindsTheSameFilm`.
