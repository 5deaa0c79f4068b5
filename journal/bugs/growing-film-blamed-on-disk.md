# A film that was still being recorded was blamed on the disk

**Found by** an independent model trial, which published a growing transport stream.

**How it showed.** "two readings of the film differ, so a read of its disk has failed". A growing MP4 was called no video at all.

**Cause.** Only the loop over the picture's seconds asked whether the file had changed before it reported a failure. The probe, the samples and the sound did not.

**Fix.** Every reading of the film runs inside `FileStamp.whileUnchanged`, and a change outranks any other failure. The message says to wait until the file is whole.

**Test.** `WrongFilmsTest.aFilmThatIsStillBeingWrittenIsNamedAsSuch`, in TS, MKV and MP4.
