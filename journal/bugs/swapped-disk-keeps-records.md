# A delete misses the viewing records on a disk that was swapped or copied (open)

**Found by** an independent model reader, among the limits of [an earlier fix](site-moved-by-files-strands-records.md).

**How it shows.** A site's disk is replaced within its machine, or its folder is copied to another. A viewer's delete then exits with 0, and the old disk keeps that viewer's records. They are erased if a site ever starts on it again.

**Cause.** The log notes a site's place, which is its address, path and machine. An empty folder in the same place passes for an erased one.

**Not tried yet.** An id for each disk would name the old one, but also every disk that was really erased or has died, and each would then need `--forget-site`. No node can know of a copy.

**Test.** `MapApplyTest.soAreThoseOnADiskThatWasSwappedInItsPlace`, which is expected to fail.
