# An origin that is held up in a full bucket can delete part of a new copy

This is open. The model that fixed [the same bug in other buckets](paused-origin-deletes-new-copy.md) found it by reading.

**How it shows.** A bucket is full, and a show is unpublished. The origin is paused between its look at the stamp and a batch of deletes. Somebody makes room and publishes the show again, and the origin then goes on. Up to 256 files of the new copy go. Publishing again mends it.

**Cause.** A full bucket takes no flag, so the publisher does not know of the origin. The origin tries again for a flag before each batch.

**Ways that we considered, and did not build.**

- To delete nothing without a flag is safe, but `unpublish` could then not make room in a full bucket.
- A delete that depends on the file's tag does not help, since the new file has the same bytes.
- Each origin could keep a spare file, and delete it in place of raising a flag. That would work, but needs a second file to tell it from an origin that has never run.

**Test.** `BucketRemovalIT.anOriginThatIsHeldUpInAFullBucketSparesANewCopy` is marked as a known bug.
