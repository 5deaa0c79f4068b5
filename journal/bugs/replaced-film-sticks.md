# A film that was replaced during its publish gave a mixed show

**Found by** an independent model tester of video publishing.

**How it showed.** Another export was renamed over the film. The show had one's sound and the other's picture, and was found again under the first one's digest.

**Cause.** Each run of ffmpeg opens the path anew.

**Fix.** `FileStamp` notes the file's inode, size and time of last write before the first look. They are compared after the digest and before each segment is written, so a draft never holds bytes of another file.

**Not chosen.** Holding the file open guards against a rename, but not against a write in place. A copy doubles the room needed.

**The first fix compared the inode's time of change too.** An independent model tester of it showed that a backup's hard link then ended the publish; the test is `aNewLinkToTheFilmIsNoChange`.

**Test.** `WrongFilmsTest.aFilmThatIsReplacedMeanwhileIsNotPublished`.
