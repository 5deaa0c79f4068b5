# An origin that was held up in a full bucket could delete part of a new copy

**Found by** the model that fixed [the same bug in other buckets](paused-origin-deletes-new-copy.md), by reading.

**How it showed.** A bucket was full, and a show was unpublished. The origin was paused between its look at the stamp and a batch of deletes. Somebody made room and published the show again, and the origin then deleted files of the new copy.

**Cause.** A full bucket takes no flag, so the publisher did not know of the origin.

**Fix.** `SpareFlag`: each origin writes two empty files while there is room. To delete one of them raises a flag, which needs no room. The other tells that from an origin that has never run. An origin that has neither kind of flag deletes nothing.

**Not chosen.** To delete nothing without an ordinary flag, since `unpublish` could then never make room. A delete that depends on the file's tag does not help, since the new file has the same bytes.

**Cost.** The spare flag holds off publishers of every show, for 15 minutes if its origin restarts meanwhile. If a bucket has been full since before this version's origin first ran, somebody must make room for an empty file by hand. Publishers of version 0.4.0 do not see the spare flag.

**Test.** `BucketRemovalIT.anOriginThatIsHeldUpInAFullBucketSparesANewCopy` and the two after it. A gateway refuses the writes; no bucket was really filled.
